# Idle half-closed connections took a whole core

- **Bug:** 41
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestAHalfClosedConnectionIsCheckedSoonAndThenSeldom`

**How it showed.** 4,000 streams of events whose clients had closed their sending halves took 94% of a core.

**Cause.** Each was checked for a reset every 20 ms, for ever.

**Fix.** The pause between checks doubles, up to 2 s.

**Cost.** A client that leaves long after it has closed its sending half is noticed up to 2 s later.
