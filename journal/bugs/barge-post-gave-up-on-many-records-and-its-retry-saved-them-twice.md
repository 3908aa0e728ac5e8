# barge post gave up on many records, and its retry saved them twice

- **Bug:** 10705
- **State:** fixed
- **Found by:** a model that used Barge as a newcomer would
- **Tests:** `TestPostGoesOnForAsLongAsReceiptsCome`, `TestAFailedTakeOverSaysHowToRepeatIt`

**How it showed.** With 500 small files on a default chain, `--take-over` exited with 5 after about 359 receipts. The help called that safe to try again, and the repeat appended the first file again.

**Cause.** The default timeout covered all files, and grew only with their bytes, though each record takes a slot.

**Fix.** For records the default timeout begins anew with each receipt. A failure after a take-over ends with the `--epoch` and `--number` that make a repeat safe, and the help says so.
