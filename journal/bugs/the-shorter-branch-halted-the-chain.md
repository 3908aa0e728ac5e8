# Choosing the shorter branch of a fork halted the chain

- **Bug:** 35
- **State:** partly fixed
- **Found by:** a review of the project's history
- **Tests:** `TestTheChainGoesOnIfTheShorterBranchIsChosen`, `TestTheOperatorCanChooseTheShorterBranch`, `TestACertificateOfTheAbandonedBranchDoesNotHaltTheChosenOne`, `TestAnOldDiskIsNoticedBelowASettledHeight`, `TestACertificateOfTheAbandonedBranchDelaysNoFirstBlock`, `TestANodeFollowsTheBranchOfTheNamedBlock`
- **Known issue:** After the shorter branch of a fork is chosen, or blocks are given up, a node that has no block from since then still believes a higher certificate of the abandoned branch, and waits for it until it is restarted. Shown to the validators before their first new block, one halts the chain until all are stopped and started without its holder. A peer that serves it abandoned blocks can also make it refuse the chosen ones. By reading, a lying validator can also stall others below that height by replaying the abandoned branch's votes.

**How it showed.** The operator followed the runbook and kept the original branch, which was the shorter. The validators of the other one signed nothing through its last height, and `barge recover` did nothing and exited with 0.

**Cause.** Their signing logs were at the abandoned heights, and a record more than one height above the chain is beyond a recovery. `fork.settled_through` had no effect on the log.

**Fix.** With that setting, a starting validator drops what it signed and remembers beyond its own chain, up to one above that height, and from then on ignores its own statements of those heights. `barge recover` waits for the outcome, and fails with the reason if there is none.

A tester of the operator's tools then broke that fix in two ways, both below the settled height. A follower with the abandoned blocks halted the running chain with its certificate: such a certificate is now ignored if it is older than the node's tip. And a validator that was put back again did not notice: its votes in the chain's own commits, and those that answers show at the chain's height, now always count. A node whose tip is older still cannot tell the two branches apart. `fork.chosen_block` now tells them apart up to the block that it names. What is left to try is to add the time of the order: the block alone does not tell a new certificate above it from an abandoned one. To stop waiting for a certificate after some time would let a restored quorum fork while the chosen branch's holder is slow.

**Cost.** Until the chain has passed that height, a liar that kept a validator's abandoned statements can make it sit out two heights at each start. The signing log has one more kind of entry.
