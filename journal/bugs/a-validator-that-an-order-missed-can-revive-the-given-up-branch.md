# Validators that an order missed can revive the given-up branch

- **Bug:** 7320
- **State:** partly fixed
- **Found by:** the fix of [bug 7003](an-era-began-while-a-void-charter-could-go-on.md), of which it is the rest
- **Tests:** `TestAValidatorRestoredFromBeforeAnOrderRevivesNoGivenUpBranch`, `TestAnUnsignedOrderWaitsForALaterCharterToo`, `TestOnlyAnUnsignedOrderSaysThatTheOthersHaveStopped`

**How it shows.** An order undoes a charter, whose newcomers have a third of the power and keep running behind a partition. The operator runs `barge resume`, although the status asks to stop them first. They go on with the given-up blocks once they have a quorum, which one validator can give them that is restored from before the order and rebooted.

The era also began without that question if the order was unsigned. It still does if a quorum has lost every copy of the charter, or [hears nothing of an order that is being undone](validators-that-missed-an-order-did-not-wait-for-its-era.md).

**Fix, for an unsigned order.** It had no wait because no peer shows it, and because `barge resume` needs a key that may be lost. Both had a remedy. A peer now shows the order's hash, which passes nothing on. And the operator's word can be in the file, as the order's own authority is: `barge order --in-force --others-stopped`.

**Cost.** An unsigned order that undoes a charter whose validators are lost must be written with that flag. Peers of 1.0.0 show no hash, and are not counted.

**Why the operator's word has no fix.** Neither side can tell its case from a harmless one: see [the two histories](../two-histories.md#an-order-that-undoes-a-charter). Without that word, a chain whose newcomers are destroyed could never go on.

**Why a lost charter has none.** Take a quorum whose whole homes are from before the announcement, and cut off every node that knows of it. They have the same disks and get the same messages as on a chain that never had a second charter, where the era must begin. This is [bug 2001](restored-validators-did-not-wait-for-newcomers.md) with an order. A follower or a minority that still has the charter could tell them. That was not built: it would not cover the cut, and one liar that alone holds a commit could hold up the era.

Give each newcomer the order or stop it for good, and copy `order.json` into any older backup before it starts.
