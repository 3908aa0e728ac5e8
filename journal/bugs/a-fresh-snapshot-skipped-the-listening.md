# A quorum on fresh snapshots did not listen, and forked beside a follower

- **Bug:** 3
- **State:** partly fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestAQuorumThatIsPutBackAtOnceStillListens`, `TestWhenAStartingValidatorMaySign`, `TestARestoredQuorumThatNoHolderOfTheChainReachesDoesNotFork`
- **Known issue:** A quorum that is restored from backups, and that no node with the later blocks reaches within 1.2 s, builds a second chain. No fix is possible, since it sees just what it would after a blackout: see `journal/recovery.md`.

**How it showed.** Validators that held a quorum were put back to snapshots and started 1.2 s later. They committed another block before the running follower had dialed again, and a receipt was false.

**Cause.** A validator whose newest block was under 2 s old did not wait for followers, on the belief that no backup is restored so fast. A snapshot is.

**Fix.** It always listens. Only a validator with no block that starts within a second of the genesis time does not.

**Cost.** A quick restart signs 1.2 s later.
