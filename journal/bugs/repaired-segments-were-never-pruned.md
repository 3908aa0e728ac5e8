# Repaired segments were never pruned

- **Bug:** 38
- **State:** fixed
- **Found by:** an independent review of the store
- **Tests:** `TestSegmentsThatWereRepairedArePrunedToo`

**How it showed.** A node that had lost its oldest segments fetched them again, and then kept them until its next start: up to a second window of disk.

**Cause.** Pruning began at the lowest file that the start had found, and repairs wrote below that.

**Fix.** Pruning goes on from the floor of the oldest block that is kept, whichever files exist.

**Cost.** None.
