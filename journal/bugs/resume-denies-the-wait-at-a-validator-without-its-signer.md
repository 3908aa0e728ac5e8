# `barge resume` denies the wait at a validator without its signer

- **Bug:** 4310
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestResumeDoesNotDenyTheWaitAtAValidatorWithoutItsSigner`

**How it showed.** Three rebooted validators wait for a fourth, whose signer is down. Given that fourth as its node, the command says that there is nothing to resume.

**Cause.** A validator that does not wait itself takes only those for missing with which it has no session.

**Fix.** A validator that cannot sign counts itself as missing, and drafts the order for those that ask it.

**Cost.** None.
