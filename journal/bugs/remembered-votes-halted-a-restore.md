# Remembered votes halted a restored chain for good

- **Bug:** 66
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestTheChainGoesOnOnceLostBlocksAreGivenUp`

**How it showed.** Three validators were restored, and no node had the later blocks. The fourth had been catching up, and remembered their votes far above the backups. They set their floors there, and no recovery or restart helped.

**Cause.** Nothing could disown a statement, and `barge recover` did not say that it had no effect.

**Fix.** The runbook's "Giving up blocks" names the lost height in `fork.settled_through`. Validators then forget the others' statements up to there and ignore their own, so a recovery lifts the floor. See [the shorter branch](the-shorter-branch-halted-the-chain.md).

**Cost.** The operator must stop every node once.
