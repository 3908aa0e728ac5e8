# One restored machine beside a liar forks the chain

- **Bug:** 5003
- **State:** partly fixed
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestOneRestoredMachineBesideALiarReplacesNoBlock`, `TestARecoveryBesideALiarReplacesNoBlock`, `TestTheRecoveryOfAnEmptyHomeBesideALiarReplacesNoBlock`

**How it shows.** One restored and rebooted validator beside f Byzantine ones can fork the chain, if the holders of the later blocks are cut off.

**Cause.** It sees what it would after a reboot beside a dead validator.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. We tried to demand proved validators with two thirds of the power. That stops the fork, and stalls four validators of which one is dead and one rebooted.

**Fix, after `barge restore`.** That validator knows that it was restored, and [never recovers](../restore-notes.md#no-recovery-after-barge-restore), with or without `--lost`.

**Cost.** One restored validator beside one dead one of four needs the dead one, or an order.

**What is left.** The snapshot, and a home that is rebuilt by hand and then recovered with the holders' names in `--lost`. To refuse that too would leave the flag no use, and the release `5fd37a32` promises it. Its help says that such a validator counts as faulty.
