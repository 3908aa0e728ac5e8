# A restart emptied the bucket of a new or lowered share

- **Bug:** 471
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 470, which caused it
- **Tests:** `TestARestartChargesANewShareNothingFromBeforeIt`

**How it showed.** A name posted 14 blobs lawfully, was then given a share of 0.05 a second, and the nodes were restarted. Beside two floods, six or seven of its next ten posts got 504, though they were within its burst (Q2).

**Cause.** [That fix](a-restart-refilled-the-buckets.md) charged all the recalled headers by the registry that is now in force.

**Fix.** Only the headers that name that registry are charged.

**Cost.** After a change to the registry, a node that starts forgets what was charged before it, as every start did before that fix.
