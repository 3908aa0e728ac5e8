# Padded copies of offers held honest blocks to two posts

- **Bug:** 126
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the way of a post
- **Tests:** `TestPaddedCopiesKeepNoPostOutOfABlock`, `TestAForgedShortCopyWinsNoRoomForRepeats`

**How it showed.** Liars copied a rollup's offers and added junk that they called committed. With `max_blobs` 60, 40 posts within their share took 20 honest blocks instead of one.

**Cause.** [The bound on repeats](repeats-stalled-large-blocks.md) charged a post for its longest offer, whose signature nobody had checked.

**Fix.** A proposer uses the good signature that has the fewest repeats, and charges the post for that one.

**Cost.** A post whose offers differ in length has a signature checked before it is given room. Not measured.
