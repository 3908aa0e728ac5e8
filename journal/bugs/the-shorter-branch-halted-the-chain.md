# Choosing the shorter branch of a fork halted the chain

- **Bug:** 35
- **State:** fixed
- **Found by:** a review of the project's history
- **Tests:** `TestTheChainGoesOnIfTheShorterBranchIsChosen`, `TestTheOperatorCanChooseTheShorterBranch`

**How it showed.** The operator followed the runbook and kept the original branch, which was the shorter. The validators of the other one signed nothing through its last height, and `barge recover` did nothing and exited with 0.

**Cause.** Their signing logs were at the abandoned heights, and a record more than one height above the chain is beyond a recovery. `fork.settled_through` had no effect on the log.

**Fix.** At its first start with that setting, a validator drops what it signed and remembers beyond its own chain, up to one above that height, and from then on ignores its own statements of those heights. `barge recover` waits for the outcome, and fails with the reason if there is none. A certificate of the abandoned branch above the chain's tip still stalls a node that is shown it, as the runbook says: nothing can tell it from one of the chosen branch.

**Cost.** Until the chain has passed that height, a validator does not learn of a further lost disk from its own statements. It still passes after each start. The signing log has one more kind of entry.
