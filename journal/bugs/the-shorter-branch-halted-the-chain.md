# Choosing the shorter branch of a fork halted the chain

- **Bug:** 35
- **State:** fixed
- **Found by:** a review of the project's history
- **Tests:** `TestTheChainGoesOnIfTheShorterBranchIsChosen`, `TestTheOperatorCanChooseTheShorterBranch`, `TestACertificateOfTheAbandonedBranchDoesNotHaltTheChosenOne`, `TestAnOldDiskIsNoticedBelowASettledHeight`, `TestACertificateOfTheAbandonedBranchDelaysNoFirstBlock`, `TestANodeFollowsTheBranchOfTheNamedBlock`, `TestNoBlockThatWasGivenUpIsFetched`, `TestNoBlockIsMadeBelowTheNamedOne`, `TestReplayedStatementsOfTheAbandonedBranchStallAndAccuseNobody`, `TestANodeStopsWaitingForAnAbandonedCertificateAtTheFirstBlockOfTheEra`, `TestAnOrderThatNamesTheGenesisWaitsForNoBlock`, `TestAnOrderMustNameABlock`, `TestANodeSetsOutForTheNamedBlockUnprompted`, `TestReplayedStreamsOfTheAbandonedBranchCostNoRound`

**How it showed.** The operator followed the runbook and kept the original branch, which was the shorter. The validators of the other one signed nothing through its last height, and `barge recover` did nothing and exited with 0.

**Cause.** Their signing logs were at the abandoned heights, and a record more than one height above the chain is beyond a recovery. `fork.settled_through` had no effect on the log.

**Fix.** With that setting, a starting validator drops what it signed and remembers, and signs those heights again in a new [era](../../docs/forks.md#orders-and-eras). `barge recover` waits for the outcome, and fails with the reason if there is none.

Earlier fixes guessed by heights and times which branch a certificate was of. A node with no block from since the order could not, so it waited for the abandoned branch's, and one member could halt the chain.
The era alone does not mend that, since the blocks that are kept are from before the order too: a certificate of lost blocks looks like one of kept blocks whose holder is slow. To wait for neither would lose the kept ones.
So `fork.chosen_block` now names the *last* block that is kept, also when blocks are given up. A validator waits for that one, and for no other from before the order.
An order that named none still let a member hold up the first new block. It is now refused, and the genesis can be named.

**Cost.** That of [bug 182](a-second-restore-ignored-remembered-votes.md). The operator must find the last block, with the new `barge last-block`, and gives up any above the one that is named.
