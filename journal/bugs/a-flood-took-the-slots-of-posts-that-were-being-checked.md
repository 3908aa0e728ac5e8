# A flood took the slots of posts that were being checked

- **Bug:** 13451
- **State:** fixed
- **Found by:** a model that varied the scene of [13207](a-flood-that-is-dealt-ahead-leaves-a-share-eight-posts.md)
- **Tests:** `TestAFloodGetsNoSlotWhileAWorkerChecksARollupsPosts`

**How it showed.** In that scene a rollup posted ten full blobs a second, half of its share. With the lane for small posts, 25 of 530 and 19 of 520 were still passed over by four or five honest blocks.

**Cause.** The same. A plan took a post whose signature a worker had for absent, and gave its slot to the flood. The lane takes only posts of up to 32 KiB.

**Fix.** While a worker has the signature of a post that is within a registered share and has missed a block, a patient plan picks only such rollups' posts. A post that has just come holds nothing back, or a steady stream of them would keep every flood from being dealt ahead.

**What it gave.** In two runs, 0 and 9 of 520 were passed over, by four blocks at most. Alone, without the lane, it also passed the scene of 13207.

**Cost.** A block can wait for a worker, at most for as long as it lingers for bytes.
