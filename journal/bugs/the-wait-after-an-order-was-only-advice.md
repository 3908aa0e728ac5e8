# The wait after an order was only advice

- **Bug:** 521
- **State:** fixed
- **Found by:** a review of the known issues
- **Tests:** `TestAValidatorKeepsAnOrdersWaitingTimeUnlessTheEraHasACommit`, `TestASignedOrderReachesAllValidatorsAndTheyKeepItsWaitingTime`

**How it showed.** A client trusts a testimony for 10 s, and a cache keeps an answer by height for 15. The runbook told the operator to wait that long after stopping the chain. In a trial the new era's first block came 2.1 s after the stop. No false receipt was attempted.

**Cause.** Nothing enforced the wait.

**Fix.** A validator signs nothing for 15 s after it starts under an order, unless it knows a commit of that era. The quorums of an old testimony and of the era's first commit share an honest validator, which signed the first before it entered the era. So the wait holds even if the operator stops no node.

**Cost.** 15 s for each order, and again for a validator that restarts before the era's first block. Nothing is stored, since only a wall clock could carry the wait across a restart.

**Checked.** A model-written second reading followed the wait through restarts and restores of validators: each wait begins after its validator has signed its last head of the old era. The test fails without the fix.
