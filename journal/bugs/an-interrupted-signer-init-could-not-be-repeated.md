# An interrupted signer init could not be repeated

- **Bug:** 7068
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAnInterruptedSplitCanBeRepeated`

**How it showed.** `barge signer init` was killed between writing the node's settings and the signer's. The repeat was refused, and the validator did not vote.

**Cause.** The node's settings counted as proof that the signer's home was complete.

**Fix.** The same command finishes a folder that has the node's link key and no settings. It still refuses any other, so no second signer is made.

**Cost.** None.
