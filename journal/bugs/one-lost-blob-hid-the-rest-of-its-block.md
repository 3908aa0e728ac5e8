# One lost blob hid the rest of its block from live

- **Bug:** 12700
- **State:** fixed
- **Found by:** a model that tested the fix of bug 10101
- **Tests:** `TestALostBlockCountsAgainIfMoreOfItGoes`

**How it showed.** One blob of a block of 160 was damaged at every node, so the block was lost. The cold disks were then replaced in turn, each node was `live` within 2 s, and 80 blobs that had been sound everywhere were gone. No release had the bug.

**Cause.** The mark "lost" was for the whole block, and new damage to a block that was on record was no news.

**Fix.** The mark has the number of blobs that were sound. A survey that finds the block's file missing or short counts them again, and so does a failed read. If there are fewer, the block is only damaged, and every peer is asked anew.

**Cost.** A lost block is read once more for each such finding, and after each part that a peer sends.

**Not taken.** Dropping the mark whenever the file is missing. A block whose file is gone everywhere would then need every validator's word again after each restart.
