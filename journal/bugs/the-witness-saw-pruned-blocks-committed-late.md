# The simulator's witness saw pruned blocks committed late

- **Bug:** 13452
- **State:** fixed
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestANodeThatPrunesWhatItHasJustFetchedGoesOnlyForward`

**How it showed.** In the longer storm of seed 273637829 the audit said that a validator had committed blocks 38 to 40 after block 60.

**Cause.** It had not: its trace has 38 to 60 in order, in one write. The witness reads what a worker has committed from the store, where that write had already pruned the first three. So it first heard of those from the replica, after the others.

**Fix.** Such blocks count as jumped over, which the audit allows only for expired ones. The replica's report of one must still have the chain's hash.
