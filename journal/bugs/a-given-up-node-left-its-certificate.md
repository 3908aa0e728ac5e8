# A node that was given up left a certificate that halted the chain

- **Bug:** 36
- **State:** fixed
- **Found by:** a review of the project's history
- **Tests:** `TestTheOperatorCanGiveUpBlocksThatNoNodeCanSupply`

**How it showed.** After a restore, the operator stopped a node that waited for lost headers for good, as the runbook said. The validators went on waiting for the block whose certificate it had shown them, through `barge recover` and a rolling restart.

**Cause.** They keep the highest certificate in memory and pass it to each other, and must not sign below it. The runbook had no step that makes them forget it, and `barge recover` did not say that it had no effect.

**Fix.** The runbook has a procedure, "Giving up blocks", which stops every node and names the lost height in `fork.settled_through`. `barge recover` fails, and points to it. A plain recovery still disowns nothing.

**Cost.** The operator must stop every node once.
