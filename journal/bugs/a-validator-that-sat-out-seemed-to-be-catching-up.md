# A validator that sat out seemed to be catching up, and a restart halted the chain

- **Bug:** 364
- **State:** fixed
- **Found by:** a tester who attacked a fix of bug 6
- **Tests:** `TestAValidatorThatSitsOutHoldsUpNoneThatRestartsBesideABrokenLink`

**How it showed.** One validator of four had been emptied. Another restarted at the last height that the first sat out, while one of its links was down. It passed in every round, and there was no block until the link was back.

**Cause.** Since [a fix of bug 6](a-restore-by-the-runbook-signed-twice.md), the answer of a validator counts only once it has lapsed or voted at the asker's height. The emptied one lapsed at every height below its floor, but did neither at the floor itself.

**Fix.** It lapses at the floor too. The tester proposed that.

**Cost.** That lapse can complete a third, and so cause a skip at the next height.
