# A committed Nitro batch is refused as overloaded

- **Bug:** 3216
- **State:** fixed
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestTwoSlowReadersFailNoOtherRequest`, `TestABatchThatWasCommittedIsNeverCalledOverloaded`

**How it showed.** Two slow readers held a proxy's memory for reads. A batch of 200 kB was stored with a scope, and got `overloaded`, which promises that nothing was taken. The batch was on the chain.

**Cause.** `storeAttested` reads the manifest after the commit, and passes that read's refusal on.

**Fix.** `AfterCommit` makes every failure after the commit `unavailable`, at a node too. Slow readers also no longer fail the read of the manifest.
