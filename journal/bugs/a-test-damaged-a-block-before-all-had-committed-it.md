# A test damaged a block before all validators had committed it

- **Bug:** 4022
- **State:** fixed
- **Found by:** one failure of the tests
- **Tests:** `TestAnArchiveThatIsKilledBehindARottenBlobKeepsThoseThatItsPeersHavePruned`

**How it showed.** The chain stalled in the test's set-up, with two validators at height 3 and two at 2.

**Cause.** The set-up killed all validators at the first one's receipt, and destroyed every copy of that blob. Two had not yet committed its block, and rightly never did without the blob.

**Fix.** The test was wrong, since it means to leave only the keepers behind. It now waits until every validator has the block. Its checks are unchanged.

**Cost.** None.
