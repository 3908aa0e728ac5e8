# An era begins beside a charter that its quorum has missed

- **Bug:** 7480
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestNoEraBeginsWhileACharterThatItsQuorumMissedCanGoOn`, `TestAPeerHoldsTheOrderOnlyOnceItAwaitsNoUnknownCharter`, `TestAnOrderThatUndoesAnOrderWaitsForTheCharterOfThatEra`

**How it shows.** One charter retires three of four validators, which are switched off. A second adds three newcomers, which are cut off. A signed order undoes both. Its era begins unasked while the newcomers go on, and both sides give receipts.

**Cause.** The wait of [bug 7003](an-era-began-while-a-void-charter-could-go-on.md) covers only the charters that a validator knows at its start. The three know only the first. They count the fourth as having the order, though it still waits for the second, and their commit then ends its wait.

**Fix.** A node that shows the order also names the charters that it still waits for, and shows it again when they get fewer. It counts towards a charter's quorum only if the receiver knows every later charter that it names. Each quorum has an honest member that knows the next charter, so the wait covers any number of them. Nothing is stored, and a restart only begins the wait again. A liar can keep only itself from being counted.

The same mistake ran the other way. If one order returned to an earlier charter, and a second to the later one again, nobody waited for the earlier charter's validators, which could go on in the first order's era. Now they are awaited too.

**Rejected on paper.** Peers could send the void charters themselves. But then one liar that alone holds a commit could hold up every validator, which its silence could not.

**Cost.** The message has a new field, which 1.0.0 skips. A peer of 1.0.0 is not counted, since it does not say what it knows. So `barge resume` is needed in more cases: with such peers, where the only witness of a later charter is a follower that meets too few of its members, and after an order that undoes an order.
