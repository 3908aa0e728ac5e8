# A quorum that was put back again below a settled height ignored its remembered votes, and forked

- **Bug:** 182
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARememberedVoteStopsAQuorumThatIsPutBackBeforeTheOrder`, `TestARememberedVoteStopsAQuorumThatIsPutBackAfterTheOrder`
- **Known issue:** While the chain is below `fork.settled_through`, a quorum that is put back from backups made after that order, and that no holder of the newer blocks reaches, commits those heights again even if a validator remembers its votes. Confirmed blobs are then lost.

**How it showed.** Blocks were given up. Below the settled height, three validators were put back from the same backups again, while the only holder of the new blocks was down. The fourth remembered their votes, but they committed other blocks, and a confirmed blob got 404. The fourth later exited, with an error about a stream and not with `fork:`. That exit was not looked into.

**Cause.** A recalled statement more than two heights above the chain was taken for one of the abandoned branch.

**Fix.** Until a validator's first lock under the order, every statement in an answer counts. Honest validators drop the abandoned ones when they get the order, so what they recall is newer. The three now stall, and say why.
That does not cover a backup from after the first lock. To count such statements then too would let one liar silence every sound validator that restarts, through the settled height and beyond a recovery.
The two cannot be told apart from what is signed today: see [bug 142](a-vote-of-the-abandoned-branch-looked-like-a-lost-disk.md).

**Cost.** Before that lock, a liar, or a validator that lacks the order, can show a validator an abandoned vote and so keep it out, until it is restarted without that peer. If the quorum needs it, the chain halts as in [bug 35](the-shorter-branch-halted-the-chain.md).
