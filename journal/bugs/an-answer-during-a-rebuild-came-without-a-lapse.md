# An answer during a rebuild came without a lapse, and another validator signed twice

- **Bug:** 474
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestAnAnswerDuringARebuildComesWithALapse`

**How it showed.** Two of four validators were put back from snapshots, at a height in its second round, and one of them had lost its index. All four reached each other, with right clocks and no liar.
The other of the two sealed and prevoted a second block in that round, in both runs on real processes that met the schedule. With the index kept, it did not. No fork was shown.

**Cause.** A validator must sign a lapse before it answers anybody, or its old record counts as a good one. That lapse was signed in the voter's first step, which does not run while the index is being rebuilt or the registry is lacking. Questions were answered all the same.

**Fix.** The first session with another validator has that lapse signed, if the voter has yet to run. With that the tester's case showed no second signature in two runs.

**Cost.** None is known. A validator that rebuilds its index now looks to the others like one on an empty disk.
