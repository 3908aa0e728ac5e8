# A distant bucket hides the frames of given-up blocks

- **Bug:** 6632
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestADistantStoreGivesAGivenUpFrameAtTheFirstRead`

**How it showed.** At 0.15 s a request, the first read or two of such a frame got 503.

**Cause.** A pointer waited 250 ms for the archive's blocks. It then took whichever block came first, and the nodes have only the new branch's. Parts had doubled the round trips of a load.

**Fix.** A block of the nodes that does not fit the pointer no longer ends the read. It is used only if the archive has no answer.

**Cost.** Until a store that hangs has been found out, such a pointer waits up to four seconds for it.
