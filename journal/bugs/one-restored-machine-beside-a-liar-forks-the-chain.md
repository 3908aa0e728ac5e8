# One restored machine beside a liar forks the chain

- **Bug:** 5003
- **State:** open
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestOneRestoredMachineBesideALiarReplacesNoBlock`, `TestARecoveryBesideALiarReplacesNoBlock`

**How it shows.** One restored and rebooted validator beside f Byzantine ones can fork the chain, if the holders of the later blocks are cut off.

**Cause.** It sees what it would after a reboot beside a dead validator.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. We tried to demand proved validators with two thirds of the power. That stops the fork, and stalls four validators of which one is dead and one rebooted.

**After `barge restore`** the validator has [a note](../restore-notes.md) and no record, so it also takes `barge recover --lost` with the holders' names. The note could be made to demand a proved quorum. One lost disk beside one dead validator of four would then need a rollback, so we did not.
