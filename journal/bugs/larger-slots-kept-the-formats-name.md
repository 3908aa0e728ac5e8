# A sound older store was called damaged, and not refused

- **Bug:** 404
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 400](leftover-bytes-made-skipped-blocks-damaged.md)
- **Tests:** `TestTheNameOfTheFormat`, `TestAnotherReleasesStoreIsLeftAsItIs`

**How it showed.** `barge verify` called 20 of 21 blocks damaged in a store that was written before that fix. If the index was lost too, the node rebuilt it to height 0 and stalled.

**Cause.** That fix made the catalog's slots larger, and left the name of the format as it was.

**Fix.** The format is `barge.store.8`. No test ties the size of a slot to that name.

**Cost.** Stores of format 7 are refused, and left as they are.
