# After a raised window and a lost index, each start deleted blobs that an archive held

- **Bug:** 353
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 280
- **Tests:** `TestAnIndexThatIsLostWhileARaisedWindowIsFilledCostsNoBlobAtTheNextStart`, `TestWhatARaisedWindowHasSkippedIsNotDamagedOnceTheIndexIsLost`

**How it showed.** A new archive lost its index while it fetched the older blocks. It then served 400 of 400 blobs, and after a clean restart 239 were 503. If no contact had the blocks, they counted as damaged for good, and `barge verify` failed.

**Cause.** The catalog still had the entries of up to 1,023 pruned blocks, with their old segments. A rebuild took them for held, and repairs wrote to segments below the floor of the blocks that were filled in, which a start deletes.

**Fix.** Raising a window first marks those entries as skipped, and a rebuild takes only their headers. They are not erased, since they may be the only copies of those headers outside the index.

**Cost.** Those entries are written once more. The format stays: a marked entry names no end and has its places on a shelf, so an earlier release takes its block for damaged and repairs it there.
