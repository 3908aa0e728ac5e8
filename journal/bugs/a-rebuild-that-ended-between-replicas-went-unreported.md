# A rebuild that ended between two replicas was never reported

- **Bug:** 1107
- **State:** fixed
- **Found by:** the simulator, with seed 2689354590
- **Tests:** `TestSeedsThatOnceFailed`

**How it showed.** A follower lost its index at a boundary, and then seemed to commit block 70 after block 0. Its data was right.

**Cause.** The rebuild finished in a worker of the replica that was ending, and the next one began on a whole store.

**Fix.** A replica reports it if its predecessor was still rebuilding.
