# A validator with a wrong clock said that it votes

- **Bug:** 7147
- **State:** fixed
- **Found by:** a model that tested wrong clocks
- **Tests:** `TestAValidatorThatCannotVoteDoesNotSayThatItVotes`

**How it showed.** A validator whose clock was far behind was live and `voting`, although a quorum that needs it makes no block. So the runbook's rolling upgrade would go on to the next validator, and `BargeQuorumAtRisk` counted it.

**Cause.** `voting` meant that it may sign. That it [abstains](a-charter-counted-on-a-validator-that-cannot-vote.md) was told only to the other validators.

**Fix.** While a live validator abstains, its status and `barge_voting` say that it does not vote, and the reason says why.

**Not changed.** It passes `/readyz`. That is for load balancers, and such a node has the blocks and passes posts on as a follower does.

**Cost.** None.
