# A quorum on fresh snapshots did not listen, and forked beside a follower

- **Bug:** 3
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestAQuorumThatIsPutBackAtOnceStillListens`, `TestWhenAStartingValidatorMaySign`, `TestARestoredQuorumThatNoHolderOfTheChainReachesDoesNotFork`, `TestAQuorumThatLosesItsDataWaitsForTheBlocksAndNeedsNoOperator`, `TestRestoredHomesWaitForTheValidatorThatHasTheChain`

**How it showed.** Validators that held a quorum were put back to snapshots and started 1.2 s later. They committed another block before the running follower had dialed again, and a receipt was false.

**Cause.** A validator whose newest block was under 2 s old did not wait for followers, on the belief that no backup is restored so fast. A snapshot is.

**Fix.** It always listens. Only a validator with no block that starts within a second of the genesis time does not.

**Cost.** A quick restart signs 1.2 s later.

**What was left, and its fix.** A restored quorum that no holder reached within 1.2 s built a second chain. With an old `data/` it now has [the second copy of its record](../signing-copies.md), and waits for its blocks. With whole homes put back its [starts are not proved](../proved-starts.md), and it waits for the holder.

**An attempt to break the fix,** by a model that did not write it, found nothing in [1,800 random storms of restores](../unlanded/runs.md). Their snapshots are often milliseconds old, and the holder is away. Without the wait of a start, 4 of 72 fork.
