# False edges pushed a run's headers out of the store's record, and the node exited

- **Bug:** 285
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 232
- **Tests:** `TestNoOtherHeadersPushOutThoseThatFollowTheTip`

**How it showed.** A follower that was a validator's only source began a run without certificates, and then named eight false edges. The validator exited with "its header has not been backfilled".

**Cause.** The store remembers eight runs of headers above its tip. Each false edge added one, and the oldest went, although the node relied on it. The headers that lead to the chosen block of an order could have gone in the same way.

**Fix.** The run that follows the tip never goes. Only such a run is relied on, and any other is fetched again if it is needed.

**Cost.** None.
