# Objects that hung held up every reader of a proxy

- **Bug:** 7421
- **State:** fixed
- **Found by:** a model that tested the proxy's fixes, with real processes
- **Tests:** `TestReadersOfAFrameThatHangsDoNotHoldUpOthers`

**How it showed.** A bucket hung on the eight pieces of one frame, which four readers kept asking for. With the nodes down, other frames took 3.6 s or got 503.

**Cause.** Since the fix of bug 6762 all reads share one window. Eight that hang fill it, and it grows only by what arrives.

**Fix.** A blob whose read has failed slowly is read in a second window until it arrives. Blobs of up to 8 KiB are not paced at all.

To stop counting a read after half a second was considered and not built. The store reports no progress, so on a slow link that would admit ever more reads, and bring bug 6762 back.

**Cost.** When pieces first hang, they still hold the shared window for one timeout of 3.75 s, and larger blobs wait for that.
