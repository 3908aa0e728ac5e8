# A coming proposer fetches the same posts twice

- **Bug:** 1064
- **State:** fixed
- **Found by:** the simulator's bound on work, on seed 5011570
- **Tests:** `TestFetchingInLostRoundsStaysWithinTheBoundOnWork`, `TestWhatWasFetchedOutlastsLostRoundsButNotTheirHeight`

**How it showed.** In four rounds of one height, a validator that had no turn yet fetched 40 of 102 blobs twice. It received 1% more than the bound allows.

**Cause.** It dropped what it had fetched whenever its coming turn changed. A direct test shows that. Other changes had meanwhile moved the seed, which no longer failed.

**Fix.** It keeps those bytes until the height is committed.

**Cost.** It may hold a block's worth of posts for as long as a height lasts.
