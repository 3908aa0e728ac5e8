# The operator can leave out the only holder of a block

- **Bug:** 5004
- **State:** open
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestResumingRestoredMachinesReplacesNoBlock`

**How it shows.** After machines are restored and rebooted, `barge resume` or `barge recover --lost` forks the chain if only a validator that it leaves out has the later blocks.

**Cause.** The operator's word takes the place of the missing answer, and the others see what they would after a power cut.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. The case in which [a mark shows those blocks](resume-gave-up-blocks-that-a-mark-showed.md) is closed.
