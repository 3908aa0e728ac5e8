# An era begins beside a charter that its quorum has missed

- **Bug:** 7480
- **State:** open
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestNoEraBeginsWhileACharterThatItsQuorumMissedCanGoOn`

**How it shows.** One charter retires three of four validators, which are switched off. A second adds three newcomers, which are cut off. A signed order undoes both. Its era begins unasked while the newcomers go on, and both sides give receipts.

**Cause.** The wait of [bug 7003](an-era-began-while-a-void-charter-could-go-on.md) covers only the charters that a validator knows at its start. The three know only the first. They count the fourth as having the order, though it still waits for the second, and their commit then ends its wait.

**Fix.** None was tried. A peer should count only once it waits for no later charter itself, or should send the void charters before the order.
