# The alert of the quorum fired during an upgrade

- **Bug:** 7144
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestPromtoolPassesTheAlerts`

**How it showed.** While some validators still ran 1.0.0, `BargeQuorumAtRisk` fired although all voted. `deploy/alerts_test.yml` has that case.

**Cause.** It summed `barge_power_ratio`, which 1.0.0 does not export. `BargeManyClocksWrong` overlooked those validators for the same reason.

**Fix.** Validators without the metric divide equally what the others leave.

**Cost.** With unequal powers that is an estimate until the upgrade has ended. The dashboard's panel counts only upgraded validators.
