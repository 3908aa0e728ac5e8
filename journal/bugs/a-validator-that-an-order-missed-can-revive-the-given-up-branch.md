# Validators that an order missed can revive the given-up branch

- **Bug:** 7320
- **State:** fixed
- **Found by:** the fix of [bug 7003](an-era-began-while-a-void-charter-could-go-on.md), of which it is the rest
- **Tests:** `TestAValidatorRestoredFromBeforeAnOrderRevivesNoGivenUpBranch`, `TestAnUnsignedOrderWaitsForALaterCharterToo`, `TestEveryValidatorHearsThatTheNewcomersHaveTheOrder`

**How it showed.** An order undoes a charter, whose newcomers have a third of the power and keep running behind a partition. The operator runs `barge resume`, although the status asks to stop them first. They go on with the given-up blocks once they have a quorum, which one validator can give them that is restored from before the order and rebooted.

The era also began without that question if the order was unsigned. It still does if a quorum has lost every copy of the charter, or [hears nothing of an order that is being undone](validators-that-missed-an-order-did-not-wait-for-its-era.md).

**A first fix.** An unsigned order had no wait, because no peer shows it. A peer now shows the order's hash. The operator's word could then be in the file, as `--others-stopped`. We kept that word and `barge resume`, since a chain whose newcomers are destroyed could otherwise never go on. But [nobody can tell](../two-histories.md#an-order-that-undoes-a-charter) destroyed from cut off, and an operator with a stalled chain will give the word.

**Fix.** Both overrides are gone. Only a quorum of each later charter, or a block of the era, ends the wait.

**What a bare deletion broke.** A validator counts only those that show it the order in a session of their own, and the undone newcomers are followers with a few gateways. So the override was also the ordinary way on for any large chain. In the simulator the era began 32 s after both newcomers had the order with 12 validators, and 158 s after with 24, as the followers changed gateways. Our first test missed that, since simulated validators dial every follower. Now those members and the waiting validators call each other, 16 at a time for 3 s, until the era has a block (`forks/tour.go`). It then takes 3 s and 2 s. A signed word that any node could relay would need fewer connections, but also a new message and its budget.

**Cost.** A chain must launch anew if a third of the power of a charter that an order undoes is destroyed. That includes an order that replaces a mistaken one, which had gone back to validators that no longer exist. A lost machine is no loss while its keys are backed up.

**Why a lost charter has none.** Take a quorum whose whole homes are from before the announcement, and cut off every node that knows of it. They have the same disks and get the same messages as on a chain that never had a second charter, where the era must begin. This is [bug 2001](restored-validators-did-not-wait-for-newcomers.md) with an order. The operator's checkpoint [now tells them](an-order-from-old-backups-ran-beside-the-later-validators.md). A follower or a minority that still has the charter could tell them. That was not built: it would not cover the cut, and one liar that alone holds a commit could hold up the era.
