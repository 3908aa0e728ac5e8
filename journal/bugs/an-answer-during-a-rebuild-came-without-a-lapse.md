# An answer during a rebuild came without a lapse, and another validator signed twice

- **Bug:** 474
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestAnAnswerDuringARebuildComesWithALossNotice`, `TestAnAnswerFromBeforeTheGenesisTimeComesWithALossNotice`, `TestAValidatorWithGivenUpBlocksAnswersOnlyAfterItsLossNotice`

**How it showed.** Two of four validators were put back from snapshots, at a height in its second round, and one of them had lost its index. All four reached each other, with right clocks and no liar.
The other of the two sealed and prevoted a second block in that round, in both runs on real processes that met the schedule. With the index kept, it did not. No fork was shown.

**Cause.** A validator must sign a lapse before it answers anybody, or its old record counts as a good one. That lapse was signed in the voter's first step, which does not run while the index is being rebuilt or the registry is lacking. Questions were answered all the same.

**Fix.** The first question has that lapse signed and sent, if the voter has yet to do so. With that the tester's case showed no second signature.
A tester who attacked the first fix found two more answers without a lapse. A validator with an empty disk and a clock from before the genesis took its start for the launch, so now any commit that it is shown rules that out. And one that holds blocks that were given up signs no lapse, so now it does not answer.

**Cost.** A validator that holds blocks that were given up no longer helps others to a quorum of answers. A validator that rebuilds its index now looks to the others like one on an empty disk.

**A lead,** from reading only: while the chain is still at its first height, no commit can show a validator with an empty disk and a clock from before the genesis that this is not the launch.
