# An order to disown dropped sound signing records, and the chain forked

- **Bug:** 155
- **State:** fixed
- **Found by:** a tester who followed the runbook
- **Tests:** `TestAnOrderToDisownIsSpentWithTheFirstLock`, `TestAnOrderDropsWhatCameBeforeItAndNothingSince`

**How it showed.** Blocks through 40 were given up, and the new chain was at 12. The stores were then put back once more, and the signing logs were left. The validators dropped their records without a word, and signed and committed those heights again.

**Cause.** The order held at every start at which the record was beyond the store and below the settled height, since the operator may move the store only after a first start.

**Fix.** A validator's first lock under an order spends it, in the same write. To give blocks up again takes a higher value.
Since [bug 182](a-second-restore-ignored-remembered-votes.md) the order acts on the record only once, at the first start with it, whatever the store holds.

**Cost.** The signing log has one more kind of entry, which an older release refuses.
