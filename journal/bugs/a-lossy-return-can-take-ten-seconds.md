# A return over lossy links can take ten seconds

- **Bug:** 1162
- **State:** fixed
- **Found by:** its test, once the fix of [bug 1161](a-late-liar-stood-in.md) had changed the order of proposers
- **Tests:** `TestARegionReturnsOverLossyLinks`, `TestAValidatorLeavesTheLineForItsNextBlockOnceItHasNothingElseToAskFor`, `TestTheValidatorsThatFetchALateBlockDoubleWithEachWait`

**How it shows.** The validators vote after 9.9 s, where 9 are allowed. Without that fix they took 7.4 s, and a few commits earlier 6.7. [Seed 2](../return.md#a-block-that-everybody-waits-for) has missed the limit before, so the test had passed by luck.

**Cause.** One block took 6.3 s to cross the ocean, since only two validators tried while it was beyond their windows. All 23 others then asked its first holder.
The last waited there for 2 s, because a validator left such a line only if it had no other request under way.

**Fix.** The validators that fetch a late block double with each wait, wherever their windows are. A validator leaves a line once it has nothing else to ask its region for. Seeds 1 to 4 then took 7.8, 7.2, 8.0 and 7.8 s.

**Cost.** With seed 1 each block crosses the ocean 3.6 times, where it was 3.3. All these figures are simulated. One run on real machines suggested that a return had become slower, and that has not been checked.
