# The gauge took slow links for gigabits

- **Bug:** 842
- **State:** fixed
- **Found by:** a trace of saturated, emulated links
- **Tests:** `TestTheGaugeFollowsItsNearestWitnessesAndNeverGoesBelowTheSetting`

**How it showed.** Validators dropped packets on their own uplinks of 100 Mbit/s, which the pacer should prevent. Of 79 trials, 34 showed over 125 Mbit/s and eight over 2,900.

**Cause.** A trial's burst left within a millisecond, so both marks often travelled in one segment. Marks behind a lost packet arrived together too. One such trial set the pace for 30 s.

**Fix.** A trial goes at three times the pace for 20 ms, more witnesses must agree, and so must two trials in a row. The last two changes alone were tried first, and did not help.
