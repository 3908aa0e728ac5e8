# The next round's proposer dropped what it had fetched

- **Bug:** 177
- **State:** fixed
- **Found by:** the simulator's tests, run on other seeds
- **Tests:** `TestTheNextRoundsProposerKeepsWhatItHasAskedForUntilTheRoundEnds`

**How it showed.** On seed 37 of `TestAFloodByAThirdOfTheValidatorsDelaysNoRegisteredPost` an honest block went without a rollup's post that its proposer had asked for a second before. The post waited 3.4 s.

**Cause.** The next round's proposer fetches while the present round seems to fail. That comes and goes, as when a flooder's throttling lapses or its seal arrives, and each time the turn was ended and its stripes dropped. An origin sends them once in a turn, so the next request had to become overdue first.

**Fix.** Once it has begun, it goes on until the round ends or the height is decided. The longest wait on that seed is now 2.3 s.

**Cost.** It may fetch up to a block of rollups' posts for a round that never comes, as it could before.
