# A read during a repair missed new damage in the archive

- **Bug:** 1201
- **State:** fixed
- **Found by:** the black box, in seed 4032
- **Tests:** `TestAFrameThatIsDamagedDuringTheRepairOfItsBlockIsRepairedToo`

**How it showed.** Two frames of one block were damaged in a proxy's archive, and each was read with 200. Only the first was repaired, and with all nodes down the second got 503.

**Cause.** Our guess, that a repair checks only one frame, was wrong. It had checked the second just before that was damaged. The height was still a gap, so the read asked the nodes first and never tried the archive. Then the repair closed the gap.
A read of a block that was still being archived missed damage in the same way.

**Fix.** Whenever the nodes answer a read alone, its height becomes unchecked, and is read back once it is held. A repair that began earlier does not settle that doubt.
A first version queued the blobs to check, and dropped them when the queue was full. A set of heights needs no bound.
Writing the bytes back within the read was rejected, since a store that hangs would hold up reads or their memory.

**Cost.** One get from the store for each blob of a block from which the nodes supply one.
