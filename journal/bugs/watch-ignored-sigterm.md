# `barge watch` ignored SIGTERM while its output was blocked

- **Bug:** 8451
- **State:** fixed
- **Found by:** a model that timed the interfaces
- **Tests:** `TestWatchEndsOnASignalWhileNobodyReadsItsOutput`

**Cause.** The first signal only ends the command's context, and a write to a full pipe does not look at that.

**Fix.** The client commands give a write a second after a signal, and then end. That covers `barge get` too.

**Cost.** A goroutine for each line.
