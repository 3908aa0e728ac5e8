# One restored machine beside a liar forks the chain

- **Bug:** 5003
- **State:** partly fixed
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestOneRestoredMachineBesideALiarReplacesNoBlock`, `TestARecoveryBesideALiarReplacesNoBlock`, `TestTheRecoveryOfAnEmptyHomeBesideALiarReplacesNoBlock`, `TestTwoRecoveriesBesideALiarReplaceNoBlock`, `TestAForcedRecoveryBesideALiarReplacesNoBlock`, `TestTwoForcedRecoveriesBesideALiarReplaceNoBlock`

**How it shows.** One restored and rebooted validator beside f Byzantine ones can fork the chain, if the holders of the later blocks are cut off.

**Cause.** It sees what it would after a reboot beside a dead validator.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. We tried to demand proved validators with two thirds of the power. That stops the fork, and stalls four validators of which one is dead and one rebooted.

**Fix, after `barge restore`.** That validator knows that it was restored, and [recovers only if every validator answers](../restore-notes.md#recovery-after-barge-restore), whatever `--lost` names.

**Cost.** One restored validator beside one dead one of four needs the dead one to be started or restored, or an order.

**Second fix.** A home that was rebuilt by hand still forked the chain with the `barge recover --lost` that its status printed. So did two restored validators of four, beside a liar and a laggard. Both statuses now ask for [an order](../restore-notes.md#an-order-in-the-place-of-a-recovery), and the command has no effect without `--force`.

**What is left** is a limit of the fault model: the snapshot, which no node can see, and the operator's `--force`. Homes that `barge restore` has made before the launch still recover without it, since a launch must get no harder. A liar and a validator that never ran can make a lost chain look like one.
