# Homes that were put back by one or two blocks replaced those blocks

- **Bug:** 2102
- **State:** fixed
- **Found by:** a model that tested the signing record
- **Tests:** `TestHomesThatArePutBackByABlockOrTwoWaitForThose`, `TestAMarkedPrecommitHoldsNobodyBackOnceItsPolkaIsShown`

**How it showed.** Four homes were snapshotted, a blob was saved, and the snapshots were restored with no reboot. The blob got 404, and its height another block.

**Cause.** A validator waited only for its marked height less two, and the mark did not say whether a precommit had been for a block.

**Fix.** The mark has the latest lock. The validator waits for the commit below its last marked height. For a marked lock it waits for that height's commit, or for a polka that is as late, on which it then locks. In the mark of an earlier release, a last precommit counts as a lock. `voter/traces.go` has this one rule for bugs 2001 and 2102 to 2104.

**What failed.** A bare lock from the mark would be released once nobody has its polka, which is just this case, so we did not build that. Our first version forgot a `barge recover` at the next restart, and stalled an existing test. The heights of a recovery now stay excused.

**Cost.** A precommit that decided nothing, and whose polka every node has lost, looks like a lost block. If the quorum needs that validator, the chain waits for the operator.
That stopped one run of `TestOneDamagedBlobInTheOnlyCopyCostsNoOther`. A validator whose vote was not in the last certificate saw no lost record, and so had nothing to recover from. The way out is `barge resume` or an order.
