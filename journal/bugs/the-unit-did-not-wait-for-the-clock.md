# The unit did not wait for the clock

- **Bug:** 574
- **State:** fixed
- **Found by:** a review of outside assumptions
- **Tests:** `TestSystemdAcceptsTheUnit`

**How it showed.** It was found by reading, and not run: a node could start at boot on a clock that was not yet set, and it believes its first reading.

**Cause.** `After=time-sync.target` waits only if a service that waits for synchronisation is enabled.

**Fix.** The unit pulls in `chrony-wait.service`. It does not pull in `systemd-time-wait-sync`, which has no timeout and, by its manual, detects other time services unreliably. The runbook names that one for `systemd-timesyncd`. The test reads the unit; no systemd ran it.

**Cost.** With no time server in reach, a node starts up to three minutes later.
