# A disk that was emptied at the launch signed twice

- **Bug:** 269
- **State:** fixed
- **Found by:** a run of the simulator on fresh seeds
- **Tests:** `TestADiskThatIsEmptiedAtTheLaunchSignsNothingAgain`

**How it showed.** In seed 41000619 one validator of four prevoted for nil 0.65 s after the genesis time. It was back on an empty disk at 0.87 s, and prevoted for a block in the same round. Nobody lied.

**Cause.** A validator with no block that started within a second of the genesis time took that for its first start, and did not pass in round 0. A second is enough to sign and lose a disk, and a slow clock makes it last longer.

**Fix.** Whoever has signed has had a quorum of answers first. So an answer now says whether its sender may have answered an earlier run of the asker: it has seen another nonce, or has itself run on its disk before. Any such answer makes the start an ordinary one.
If a third of the power is emptied, a quorum may have no such answer. That is [bug 272](two-disks-emptied-at-the-launch-sign-twice.md).

**Cost.** One more field in a `Recollection`, in protocol `/barge/4`. A liar, or a validator that restarts at the launch, can cost the first height its round 0.
