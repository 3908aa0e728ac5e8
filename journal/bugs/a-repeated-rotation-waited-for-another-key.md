# A repeated rotation waited for another key

- **Bug:** 7441
- **State:** fixed
- **Found by:** a model that tested the fixes of backups and rotations
- **Tests:** `TestAWaitingRotationTakesAnEarlierRunsKeyOnceThatIsRegistered`

**How it showed.** A rotation named a key for the operator to register, timed out, and was run again. The operator then registered that key, and the second run went on waiting for its own.

**Cause.** The fix of bug 7220 looked for an earlier run's key only at the start.

**Fix.** It looks at each poll.

**Cost.** Each such run leaves an unused key in `keys/`.
