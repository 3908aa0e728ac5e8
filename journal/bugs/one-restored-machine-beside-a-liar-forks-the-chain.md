# One restored machine beside a liar forks the chain

- **Bug:** 5003
- **State:** partly fixed
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestOneRestoredMachineBesideALiarReplacesNoBlock`, `TestARecoveryBesideALiarReplacesNoBlock`, `TestTheRecoveryOfAnEmptyHomeBesideALiarReplacesNoBlock`, `TestTwoRecoveriesBesideALiarReplaceNoBlock`

**How it shows.** One restored and rebooted validator beside f Byzantine ones can fork the chain, if the holders of the later blocks are cut off.

**Cause.** It sees what it would after a reboot beside a dead validator.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. We tried to demand proved validators with two thirds of the power. That stops the fork, and stalls four validators of which one is dead and one rebooted.

**Fix, after `barge restore`.** That validator knows that it was restored, and [recovers only if every validator answers](../restore-notes.md#recovery-after-barge-restore), whatever `--lost` names.

**Cost.** One restored validator beside one dead one of four needs the dead one to be started or restored, or an order.

**What is left.** The snapshot, and a home that is rebuilt by hand and then recovered with the holders' names in `--lost`. To refuse that too would leave the flag no use, and the release `5fd37a32` promises it. Its help says that such a validator counts as faulty.

After `barge restore`, a recovery still forks the chain if the restored and the liars together make a quorum, and every other validator has missed their blocks: of four, two restored, one liar and one laggard. To refuse that recovery [lost a receipt with no liar at all](two-restores-forced-an-order-that-lost-a-receipt.md).
