# A liar climbs a wide lapse with the clocks

- **Bug:** 362
- **State:** fixed
- **Found by:** the author of the fix of bug 360, which caused it
- **Tests:** `TestALiarThatKeepsPaceWithTheClocksBesideAWideLossNoticeLeavesASlowHeightItsTime`, `TestALiarThatTrailsTheClocksBesideAWideLossNoticeLeavesASlowHeightItsTime`

**How it showed.** One honest lapse named 400 spans, and a height needed 25 s after each skip. One liar of four named one span more every 10 s, and there was no block for the five minutes that the test ran.

**Cause.** The liar's lapse and the wide one are a third, which is never beyond the clocks. A clock that stays ahead renews the wide lapse, but that validator then counts among the faulty.

**Fix.** A validator cannot have lost rounds that came after it signed its lapse, whatever number it named. So after four thirds, a lapse that is beyond the receiver's clock counts only for what that clock showed.
Receivers differ on that, and one that starts later sees the lapse as new. So that nobody stays alone in a late round, the lapse follows the clock at multiples of a power of two, which doubles with its age. All cross the larger multiples together, and then add their own lapses.
Liars so get a number of steps that grows with the logarithm of the time. A lapse never counts for less than the receiver's clock showed at its own start, so a start with a right clock skips all that it must.

| Other idea, on paper | Why not |
|---|---|
| Skip beyond the clocks | That was [bug 360](restarts-beside-another-fault-used-up-the-spans.md), a second signature |
| The signer takes its wide lapse back | A validator that gets the third first skips alone |
| A third only asks, and a quorum's lapses skip | Nobody skips alone, but lapses that were added at different times leave liars a step for each span between them |

**Cost.** After four thirds in one height, a validator that starts beside liars' old wide lapses can skip before the others. If the quorum needs it, they follow within the age of those lapses.
