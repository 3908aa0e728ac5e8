# An old home with its old mark signs again

- **Bug:** 5005
- **State:** partly fixed
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestAValidatorThatIsResumedFromASnapshotOfItsMemorySignsNothingTwice`, `TestAQuorumThatHasLostAllItsSessionsGoesOnWithoutTheDeadOrTheOperator`; for what is left, `TestOldHomesWithTheirOldMarksReplaceNoBlock`

**How it shows.** A validator that is resumed from a memory snapshot, or whose moved home is started again without a reboot, can sign twice, and a quorum of those forks the chain.

**Cause.** Its record matches its mark, as after a restart of the process.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. A mark that runs out would only move the limit, and would need the operator after every long stop. A step of the clock or a new generation of the virtual machine comes only with some hypervisors, and maybe after the first vote; we did not try those.

**Defence.** A resumed process finds that all its sessions have ended. It used to go on signing on its timeouts, and to send that once it was connected again. Now a validator that loses its last session with another stops signing, and repeats the recovery request of a start. Peers that remember more of it give it a floor. Its start stays proved, so a quorum's answers are enough. To wait for everybody, as after a reboot, would halt the chain after any full partition with one validator dead.

**What is left** is a limit of the fault model. A quorum of snapshots answers each other. A single one can still sign before it notices that its sessions are dead, or if a new session begins before the last old one has ended, and so can one whose votes no peer that answers remembers.

**Cost.** One round trip after a validator was cut off from all others, and its round's timeouts begin again. Meanwhile its status says that it is not voting.
