# After an order, the resume that the status printed advised another order

- **Bug:** 12740
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10903](resume-forked-the-chain-after-barge-restore.md)
- **Tests:** `TestResumeSaysThatTheOrderMayHaveGivenTheReceiptUp`, `TestRestoredValidatorsGoOnBelowAnAbsentFollowerOnlyByAnOrder`

**How it showed.** An order had given up the last receipt's block. The status asked for `barge resume` with that receipt, which was refused with "Giving up blocks", again and again.

**Cause.** The new advice took no account of the order.

**Fix.** Until the era has a block, the status asks only for a receipt from after the order. The refusal of a receipt above the order's block first says to leave it out if it is earlier. The command cannot take it, since it may be of the new era.
