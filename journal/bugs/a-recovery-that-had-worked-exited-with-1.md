# A recovery that had worked exited with 1

- **Bug:** 13358
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARecoveryThatNeedsOthersCountsAsDone`

**How it showed.** Four of six validators were restored, and the others rebooted. The first `barge recover` took effect, but said that it was withdrawn, and pointed to "Giving up blocks".

**Cause.** The node reported success only once it voted, which needed two more recoveries.

**Fix.** It also reports success if the record has been replaced, and nothing of its own holds it back. That answer still takes 10 s.
