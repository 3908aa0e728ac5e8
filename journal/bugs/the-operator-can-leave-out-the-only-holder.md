# The operator can leave out the only holder of a block

- **Bug:** 5004
- **State:** partly fixed
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestResumeRefusesToGoOnBelowABlockThatIsKnown`, `TestValidatorsThatAreAllRestoredByTheRunbookWaitForALateFollower`; for what is left, `TestResumingRestoredMachinesReplacesNoBlock`, `TestAForcedRecoveryBesideAWitnessThatHasMissedBlocksReplacesNoBlock`

**How it shows.** After machines are restored and rebooted, `barge resume` or `barge recover --lost` forks the chain if only a validator that it leaves out has the later blocks.

**Cause.** The operator's word takes the place of the missing answer, and the others see what they would after a power cut.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. The case in which [a mark shows those blocks](resume-gave-up-blocks-that-a-mark-showed.md) is closed.

**After `barge restore`,** or where the records are known to be lost, both commands [now refuse](resume-forked-the-chain-after-barge-restore.md). What is left takes disk snapshots.

**Defence.** The sequencers hold what no node does: their receipts. `barge resume --height` refuses if the waiting validator is below that height. Without the flag it still refuses if any node that it asks has a later block in the same era. The flag is optional, since scripts of earlier releases must work and a launch has no receipt. `barge recover --lost` has no such flag.

**Cost.** After a plain power cut the last receipt's block may be committed only at the missing node, and locked at the others. The command then needs [the receipt's hash](resume-refused-the-last-receipt-after-a-power-cut.md) too.

`barge recover --force` is the same kind of word. Beside [a witness that has missed the last blocks](a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md) it forks the chain too.
