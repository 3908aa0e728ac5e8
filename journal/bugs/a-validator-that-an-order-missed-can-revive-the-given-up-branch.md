# Validators that an order missed can revive the given-up branch

- **Bug:** 7320
- **State:** open
- **Found by:** the fix of [bug 7003](an-era-began-while-a-void-charter-could-go-on.md), of which it is the rest
- **Tests:** `TestAValidatorRestoredFromBeforeAnOrderRevivesNoGivenUpBranch`

**How it shows.** An order undoes a charter, whose newcomers have a third of the power and keep running behind a partition. The operator runs `barge resume`, although the status asks to stop them first. They go on with the given-up blocks once they have a quorum, which one validator can give them that is restored from before the order and rebooted.

The era also begins without that question if the order is unsigned, or if a quorum has lost every copy of the charter.

**Cause.** Neither side can tell its case from a harmless one: see [the two histories](../two-histories.md#an-order-that-undoes-a-charter). An unsigned order is for an operator who has lost the key that `barge resume` needs. So installing it counts as the word that every node has it.

**No fix keeps both agreement and progress.** Give each newcomer the order or stop it for good, and copy `order.json` into any older backup before it starts.
