# A post without a key named no release

- **Bug:** 13407
- **State:** fixed
- **Found by:** running the last release's programs against this one
- **Tests:** `TestAPostWithoutAKeyNamesTheReleaseThatItsReceiptNeeds`, `TestANetworkRollsToTheNextVersionUnderLoad`

**How it showed.** After a chain had gone to version 4, `barge post` of `5fd37a32` saved its blob, waited until its timeout, and exited with 5. It said that no node had shown a quorum's word. This release would have done the same at version 5.

**Cause.** The receipt needs a testimony, whose block that release cannot verify. The client dropped that error.

**Fix.** A call that lacks a testimony names the release to install, if the newest charter that it has verified has a version that it does not know.

**Limit.** Released programs cannot be mended, and [a node cannot tell them from other callers](../version-3.md#old-clients). So the changelog has clients upgraded before the version is raised.

**Cost.** None.
