# The runbook's upgrade loop never ended

- **Bug:** 8453
- **State:** fixed
- **Found by:** a model that used the product as an operator would
- **Tests:** `TestTheRunbooksUpgradeWaitsForANodeAtAnyAddress`

**Cause.** It asked the default address, and the guide to metrics moves `api.listen`. It had no limit either.

**Fix.** `barge status --home H --wait` replaces the loop. It waits until the node is live and, if it is a validator, votes. After ten minutes it fails.

**Cost.** None.
