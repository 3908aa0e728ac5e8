# A committed Nitro batch is refused as overloaded

- **Bug:** 3216
- **State:** open
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestTwoSlowReadersFailNoOtherRequest`

**How it shows.** Two slow readers held a proxy's memory for reads. A batch of 200 kB was stored with a scope, and got `overloaded`, which promises that nothing was taken. The batch was on the chain.

**Cause.** `storeAttested` reads the manifest after the commit, and passes that read's refusal on.

**Suggested fix, untried.** Make every failure after the commit a 503, and keep the manifest from the post.
