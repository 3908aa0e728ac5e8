# A rebooted quorum waits for the operator

- **Bug:** 5023
- **State:** open
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestARebootedQuorumGoesOnWithoutTheOperator`

**How it shows.** After nearly all machines reboot with one missing, or when the quorum needs a lost signing record, the chain waits for the operator although a quorum can talk.

**Cause.** They see what they would if they had been restored, and the missing one had later blocks.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. At `b930fe78` they went on, and forked the chain in that case. The [notes of restores](../restore-notes.md) do not change that. A quorum could go on whenever none of it has a note, but a disk snapshot leaves none, and the test's second history would then fork.
