# The steps for a damaged block in the only copy lost older blobs, or left the chain halted

- **Bug:** 350
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 326
- **Tests:** `TestOneDamagedBlobInTheOnlyCopyCostsNoOther`, `TestAValidatorThatWaitsForABlockThatNoPeerCanSendServesThoseThatItHas`

**How it showed.** The survivor also had a rotten blob from before the backups. All four validators had it intact, and after the steps it was 503 everywhere. And with two archives among four validators the chain stayed halted.

**Cause.** The steps replaced the only stores with that blob, and the survivor had not mended it, since validators that are far behind withhold old blocks from followers. They left an archive its store, so it stayed before the block and could not vote.

**Fix.** A validator that stands still before a block which its peers cannot send no longer withholds. [The runbook](../../docs/recovery.md#a-damaged-block-in-the-only-copy) gives the copy to every node, keeps the moved stores, and has a spare follower serve one of them until the others have fetched what the copy lacks.

**Cost.** An archive needs room for a second copy of its history, and says 503 for its older blobs until it has them back.
