# A liar stalled a height by timing its lapses

- **Bug:** 227
- **State:** partly fixed
- **Found by:** a tester who attacked the skipping of rounds
- **Tests:** `TestALiarThatTimesItsLapsesStallsNoHeight`, `TestALiarBesideALapseThatIsFarTooWideStallsNoHeight`
- **Known issue:** If an honest validator that has lost its record, or sees rounds skipped, names far more time than the others will, liars can end one round for each 10 s of the difference, and so stall that height and the next. It takes a clock that is far ahead, or a start long after the others have seen four skips in one height. The stall ends by itself.

**How it showed.** One liar of four showed a new third just before a multiple of 10 s. One honest validator heard of it a moment later, and added a wider lapse than the others. With the liar's that was the next third.
Each skip landed on the liar's turn, and there was no block for the 30 minutes that the test ran.

**Cause.** Everybody signed a lapse by its clock for every new third, so each step gave the liar its next.

**Fix.** After its first, a validator adds a lapse only if its own is two spans narrower than the third, and four times at most for a height after each start. The widest honest lapse then stops growing, and no third is wider.

Liars can still walk up to that one. The others cannot meet it at once if it is beyond their clocks, since liars alone could then name any number. Nor can they refuse the skip, which would lose the validator that has taken it.

**Cost.** None.
