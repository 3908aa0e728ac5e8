# A dispute goes by the newest scope

- **Bug:** 7522
- **State:** open
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestABatchFromBeforeAMoveIsNotDeniedInADispute`

**How it shows.** With two scopes, a host serves a batch from before the move, but calls its certificate invalid in a dispute.

**Cause.** The calls for proofs do not name the batch's number, so they go by the newest scope.

**Fix.** None was tried. The guide says to prove such a batch at a URL without the new scope.
