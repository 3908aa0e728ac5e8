# The runbook's backup let every local user read the key

- **Bug:** 3107
- **State:** fixed
- **Found by:** a model that worked by the manual
- **Tests:** `TestTheRunbooksStepsLoseAndLeakNothing`

**How it showed.** The user `nobody` read `node.key` from `home.tar.gz`.

**Cause.** `tar` ran under the usual umask.

**Fix.** It writes a new file under `umask 077`, which then takes the old one's place. A umask alone would have left an existing backup its mode.

**Cost.** None. Keys in earlier backups may have been read.
