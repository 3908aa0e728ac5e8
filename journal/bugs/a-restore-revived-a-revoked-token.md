# A restore revived a revoked token

- **Bug:** 3111
- **State:** fixed
- **Found by:** a model that worked by the manual
- **Tests:** `TestTheRunbooksStepsLoseAndLeakNothing`

**How it showed.** A leaked token was revoked. After the node was restored by the runbook, it could post again.

**Cause.** The backup had the token, and nothing of its revocation.

**Fix.** The restore brings `tokens/` back empty, which admits nobody. The operator can ask for one token by name. Asking for a backup after each revocation would have left the default unsafe.

**Cost.** Sequencers cannot post through a restored node until their tokens are added or brought back.
