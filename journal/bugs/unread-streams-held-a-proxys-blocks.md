# Unread streams held a proxy's blocks

- **Bug:** 13203
- **State:** fixed
- **Found by:** a model that tested the guards against bad input
- **Tests:** `TestListenersThatDoNotReadHoldFewBlocksAhead`

**How it showed.** 1,000 streams of records that nobody read took a proxy from 71 to 804 MB, on blocks of 2,000 small blobs.

**Cause.** Each listener read up to 32 blocks ahead, and nothing counted them.

**Fix.** Blocks that are read ahead count by their blobs. Each listener may hold 32 nearly empty ones, and all listeners of a namespace 262,144 blobs more. A block for which there is no room is dropped, and read again when its turn comes. The memory of the real program was not measured again.

**Cost.** While strangers hold that room, a listener that is far behind reads each large block twice, the second time alone.
