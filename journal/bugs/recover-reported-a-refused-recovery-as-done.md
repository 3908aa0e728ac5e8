# `barge recover` reported a refused recovery as done

- **Bug:** 6702
- **State:** fixed
- **Found by:** a model that tested upgrades and signers
- **Tests:** `TestRecoverFailsWhereItWouldGiveUpACommittedBlock`

**How it showed.** Every validator's `data/` went back by one block, which had a blob. Each recovery was [rightly refused](recoveries-released-the-locks-on-a-committed-block.md), but the command said "votes again" and exited with 0.

**Cause.** Success meant that the validator votes, and that its status does not name `barge recover`. Such a validator takes part in the rounds, and its status offers no recovery, so both held from the start.

**Fix.** The node also asks the voter whether a recovery is refused. The command then says why, and exits with 1.

**Cost.** None.
