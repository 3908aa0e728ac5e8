# A proxy's stream outlived a rollback

- **Bug:** 11102
- **State:** fixed
- **Found by:** a model that ran the whole test suite
- **Tests:** `TestAStreamThatHasSeenNoBlockEndsAtARollback`, `TestARollbackFencesTheAppenderAndEndsItsReadersAtAProxy`

**How it showed.** The second test hung in 7 of 64 runs on idle cores, and in 38 of 120 on busy ones. A stream that had been resumed just before an order stayed open, and went on in the new branch.

**Cause.** The stream checked the block of its last id once, and then asked for blocks from a height. Only a block's parent showed a change of branch. If the order came before the first block, nothing was there to compare.

**Fix.** A stream notes the host's era before it checks its place, and checks again as soon as the era differs, also while it waits. [A stream is anchored](../anchored-streams.md) has the design. The first test forces the scene, and failed in all six forms without the fix.

Every request of these tests now ends after five virtual minutes. Four copies of the test binary then ran the second test with `-test.count 500`, side by side on four cores that other tests used too. All 2,000 runs passed.
