# An order that had been replaced still bound the contract

- **Bug:** 960
- **State:** fixed
- **Found by:** a second reading of the contracts
- **Tests:** `TestAnOrderThatWasReplacedVoidsNothing`

**How it showed.** By reading. An operator may replace an order that keeps too few blocks. Nodes then obey only the new one. The verifier applied both, and anybody could give it the old one. Kept blocks were then invalid there for good.

**Cause.** An order did not say whether it followed the one before or replaced it.

**Options.** Obeying only the newest order fails if the chain has moved between the two: the blocks that the first gave up would count again.

**The fix.** An order also signs the era of its kept block. The verifier follows those eras back from the newest order, and ignores the orders that it passes over.

**Checked.** A model-written second reading gave the contract three orders in three sequences. The blocks were judged rightly, and the charters were not: [bug 1005](a-revived-order-drops-no-charter.md).
