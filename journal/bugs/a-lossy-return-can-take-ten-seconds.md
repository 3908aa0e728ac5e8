# A return over lossy links can take ten seconds

- **Bug:** 1162
- **State:** open
- **Found by:** its test, once the fix of [bug 1161](a-late-liar-stood-in.md) had changed the order of proposers
- **Tests:** `TestARegionReturnsOverLossyLinks`

**How it shows.** The validators vote after 9.9 s, where 9 are allowed. Without that fix they took 7.4 s, and a few commits earlier 6.7. [Seed 2](../return.md#a-block-that-everybody-waits-for) has missed the limit before, so the test had passed by luck.

**Likely cause.** The whole region waits for one block that is stuck on lossy connections. We did not trace this run, and tried no fix.

**The mark** excuses only that limit. The test still fails if any other is missed, or if a validator takes over the 15 s that all nodes have.
