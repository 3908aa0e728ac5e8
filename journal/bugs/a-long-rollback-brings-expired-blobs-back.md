# A rollback of more than a window brings expired blobs back

- **Bug:** 7763
- **State:** fixed
- **Found by:** the black box, in the phase `repeal` on seed 7774
- **Tests:** `TestARollbackOfMoreThanAWindowKeepsWhatHadExpiredBeforeIt`

**How it shows.** The retention was a minute, and an order gave up 88 s of blocks. At the same tip, the nodes' `earliest_height` went back from 696 to 681 (B3), and blobs were served over 10 s past their window (B5). The bytes were right. In the test, a rollback of a quarter of a window does not show it.

**Cause.** A node forgets when it saw a block once that has expired. After such a rollback it has no note of any kept block, and goes by the headers alone, as in [bug 5012](a-rebooted-or-new-node-serves-expired-blobs.md). The store's own rule still ends those blobs.

**Fix.** A node keeps one note for each quarter of a window after its block has expired. The headers date the blocks between two notes. The test goes back to three places between two kept notes.

**Cost.** About 80 notes a year at 18 days, in a file that has 256 anyway.
