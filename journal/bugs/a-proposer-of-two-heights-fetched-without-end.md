# A proposer of two heights fetched without end

- **Bug:** 4004
- **State:** fixed
- **Found by:** the simulator's bound on work, on seed 520
- **Tests:** `TestAProposerOfTwoHeightsAsksOnceWhileItFillsTheLastGap`, `TestSeedsThatOnceFailed`

**How it showed.** A proposer fetched one blob 121 times in half a second.

**Cause.** Its block had no room for a full blob, so it began to plan the next height, which was also its own. But the block still had room for small ones, so it planned that too. Each change between the two dropped all that it had fetched. That needs a `block_bytes` of less than `max_blobs` full blobs.

**Fix.** It plans the next height only once its own block can take nothing more, or is sealed.

**A wrong guess.** To keep the bytes of posts that have a place before all others changed nothing.

**Cost.** On such a chain, the second of two turns in a row begins to fetch a little later.
