# A record of TLS that came byte by byte was free

- **Bug:** 7223
- **State:** fixed
- **Found by:** a model that worked on bug 477
- **Tests:** `TestAPeerThatWakesANodeWithoutAFrameIsReadOnTheTick`

**How it showed.** In a test of the reader, a peer sent one byte each millisecond. It woke the node each time, and paid nothing.

**Cause.** Reads were counted above TLS, which gives nothing until a record of up to 16 KiB is whole. Keepalives were counted, but at a seventh of a frame each.

**Fix.** Reads are also counted at the socket. A peer earns one with each frame, with each 128 bytes of a frame and with each second, and can save up 128. Without one it is read on the shared tick, four times a second.

**Cost.** A path that delivers large frames in pieces of under 128 bytes delays them by up to 250 ms. No budget has changed. In one run of 10 s each, with every packet delivered apart, the median post took as long as before at MTUs of 1,500 and 576. At 256 it took 1.0 s for 0.54, and at 128 it took 1.6 s for 1.1. No post failed.
