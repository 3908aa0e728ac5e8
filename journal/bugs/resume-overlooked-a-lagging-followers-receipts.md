# Resume overlooked a lagging follower's receipts

- **Bug:** 13359
- **State:** fixed
- **Found by:** a model that tested the operator's tools, as a lead that it did not run
- **Tests:** `TestResumeHeedsWhatALaggingFollowerHasCertified`

**How it showed.** By reading, and then in the command's test. `barge resume` refuses if any `--node` has a later block, but a follower that lags gives receipts for blocks that it does not have yet.

**Cause.** The command compared `height`, and not `certified_height`.

**Fix.** It compares both. One certified block above the tip passes if the validators are locked there, since they will commit it.
