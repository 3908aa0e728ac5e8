# For one rotten blob the runbook gave up all later blocks

- **Bug:** 326
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestOneDamagedBlobInTheOnlyCopyCostsNoOther`

**How it showed.** All validators were restored, and the one node with the later blocks had a flipped bit. The runbook's "Giving up blocks" fitted word for word, and 18 intact blobs were lost by it.

**Cause.** A node rightly fetches no block without all its blobs, and the runbook knew no other way past one.

**Fix.** It has the operator [copy that node's store](../../docs/recovery.md#a-damaged-block-in-the-only-copy). No code has changed, so the test shows that the new steps work, and cannot fail without them.
The first steps were wrong for archives and for older damage: see bugs [350](the-steps-for-a-rotten-blob-lost-others.md) and [351](a-rotten-block-cost-an-archive-the-next-ones.md).

**Cost.** A copy of the store for each node. They then hold a block with a damaged blob, as after any rot.
