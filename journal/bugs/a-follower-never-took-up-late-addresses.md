# A follower never dialed validators whose addresses came after the boundary

- **Bug:** 1222
- **State:** fixed
- **Found by:** reading the code for bug 1220
- **Tests:** `TestNoPostIsRefusedWhenAFastChainReplacesAllItsValidators`

**How it showed.** A follower that was away while all validators were replaced came back, and reached the chain only through the old ones until its next restart.

**Cause.** Its contacts were fixed when its replica began, which is just after it has learned the charter, and before any new address.

**Fix.** The replica is given its contacts again whenever the node has learned addresses.
