# One liar made a launch skip rounds

- **Bug:** 8500
- **State:** fixed
- **Found by:** a model that reviewed the design, and shifted the simulator's random stream
- **Tests:** `TestALiarAtTheLaunchHasNobodySkipRounds`, `TestOneValidatorsWordOfAnEarlierRunHoldsUnlessAQuorumDeniesIt`, `TestReplaysAndFloodsCostNoRound`

**How it showed.** With two liars of seven that replay what they overhear, block 2 was committed in round 71. With a stream for each link, 4 of the first 11 shifts showed it.

**Cause.** No round had failed. Round 71 is the first after a [skip](../fence.md) among seven validators.
A liar replayed one validator's question to another, who saw a second nonce from the liar and answered that it may have answered an earlier run. The liar replayed that answer to all. It could as well have made it up.
Since [bug 269](a-disk-emptied-at-the-launch-signed-twice.md), one such answer made a validator take the launch for a later start, and sign a loss notice. So one liar had all the honest validators sign one, and they were the third that makes two heights skip.

**Fix.** The word now counts as the fence's other claims do: it holds unless a quorum denies it. An earlier run needed a quorum of answers, and two quorums share an honest validator.
A validator signs its loss notice at once if a third says so, and otherwise decides when it begins to vote. On anybody's word it still passes in round 0 of the first height.

**What is the same, and no fault.** A real network mostly starts more than half a second after its genesis time. Its validators then cannot tell the launch from a start on emptied disks ([bug 272](two-disks-emptied-at-the-launch-sign-twice.md)), so blocks 1 and 2 follow a skip: round 68 among four validators. That costs each of them one round of passes, and no timeout.

**Options.** Checking the answer's nonce would stop the replay, but not a liar who invents the answer. Skipping only the first height is unsafe, since an earlier run may have reached the second.

**Cost.** A liar can still cost the first height its round 0, and can cause the skip while an honest validator that the quorum needs has not answered.
If a third of the power is emptied at the launch and its clocks are put back, one honest answer used to cause the skip, and now protects only round 0. That case was already [beyond any fix](../recovery.md#a-third-of-the-power-at-once).
