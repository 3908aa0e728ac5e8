# Restoring every machine leaves no trace

- **Bug:** 5002
- **State:** open
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestRestoringEveryMachineReplacesNoBlock`

**How it shows.** If every validator's machine is restored and rebooted, and no node with later blocks reaches them, they replace those blocks.

**Cause.** They see what they would after a power cut of all.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. Only an operator after every such power cut would close it, or state that no backup holds, such as a remote signer that is not restored.
