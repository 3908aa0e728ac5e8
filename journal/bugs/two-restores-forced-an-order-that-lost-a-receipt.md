# Two restores forced an order that lost a receipt

- **Bug:** 13100
- **State:** fixed
- **Found by:** a model that tested orders and restores
- **Tests:** `TestTwoRestoredValidatorsKeepTheBlockThatTheOthersHaveLocked`, `TestTwoHomesThatAreRestoredBeforeTheLaunchNeedNoOrder`, `TestTwoValidatorsFromBackupsRecoverWithoutAFork`

**How it showed.** Two machines of four are lost just after one has given a receipt. The other two hold that block's lock and blobs, but not its commit. After `barge restore`, `barge recover` refused, and the order gave the block up. Two homes that were restored before the launch needed an order too.

**Cause.** The fix of [bug 12450](a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md) refused every recovery after `barge restore`, and an order keeps only committed blocks.

**Fix.** Such a validator [recovers](../restore-notes.md#recovery-after-barge-restore) if every validator answers, and those with intact records hold a third of the power. One of those has signed every certificate, so the answers show each decided block, as a commit or a lock. The recovery lets it only pass. It votes once a proved third has finished its round, and locks on their latest polka, as after a reboot.

**Cost.** A part of [bug 5003](one-restored-machine-beside-a-liar-forks-the-chain.md) is back. An order is still needed if a quorum was restored, or if a lost validator has no backup and the others need a restored one.

**Since then** an order [keeps the locked block](an-order-could-not-keep-a-locked-block.md). So the status asks for one again, and this recovery needs `--force`, except at a launch.

**Wrong guesses.** We first let it recover as it did before, from the peers' memory. The model checker had it propose again in a round in which it had precommitted. We then let only the proved third end the wait while that third was needed. But a later answer can change who is intact, so the rule now holds from the recovery on. At a launch the others can answer while their blank records still look lost, which ended the wait too early, so there the notes alone decide whether it goes on.
