# A liar climbs a wide lapse with the clocks

- **Bug:** 362
- **State:** open
- **Found by:** the author of the fix of bug 360, which caused it
- **Tests:** `TestALiarThatKeepsPaceWithTheClocksBesideAWideLapseLeavesASlowHeightItsTime`
- **Known issue:** If an honest validator starts while its clock is far ahead, liars can end a round of that height and the next every 10 s, for as long as that clock's lead. That stalls a height only if it needs more than 10 s, as on a slow network or where several liars have the first turns.

**How it showed.** One honest lapse named 400 spans, and a height needed 25 s after each skip. One liar of four named one span more every 10 s, and there was no block for the five minutes that the test ran.

**Cause.** The liar's lapse and the wide one are a third, which is never beyond the clocks. A clock that stays ahead renews the wide lapse, but that validator then counts among the faulty.

**Fix.** None. The lapses are just those of an honest validator that starts every 10 s. To end the steps by skipping beyond the clocks was [bug 360](restarts-beside-another-fault-used-up-the-spans.md), a second signature with no liar, which is worse.
To put the skips off [fails too](a-flapping-link-gave-a-liar-new-steps.md), on paper. That is no proof that nothing else would work.

**Cost.** None yet.
