# After blocks were given up, no node with an empty disk could join

- **Bug:** 249
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestANodeWithAnEmptyDiskJoinsAfterBlocksWereGivenUp`, `TestTheOperatorsWordLetsANodeSkipNoLaterBlock`

**How it showed.** Validators had jumped to block 207 of the only holder, whose blocks from 293 to 1517 were then given up. The chain went on, but a follower on an empty disk stood at block 0 for 123 s,
until the chain had made as many blocks again. With the default window that can be 18 days.

**Cause.** It is what [bug 213](giving-up-blocks-stranded-half-of-the-validators.md) left. Only the tip that was given up proved that block 206 had expired, so the follower believed no peer that said so.
The copy of a store helped only the nodes that existed during the procedure.

**Fix.** The order names the first block that is still held, as `fork.earliest_height`, and a node believes an edge at or below it. That replaces the copy, which also cost an archive its own store.
To count the heights through `fork.settled_through` instead would need no setting, but that number may be too high, and a liar could then make a node skip blocks that have not expired.

**Cost.** One more setting. If the operator sets it too high, a liar can make a node that is behind skip the blocks below it, though never the chosen block or a later one.
