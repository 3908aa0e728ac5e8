# `barge namespace apply` reported success, and an earlier change then undid it

- **Bug:** 83
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestCommandLine`

**How it showed.** A change timed out at a follower that was cut off. Applying the old file said "already as the file says". The link returned, and the change came into force.

**Cause.** With nothing to change the command signed nothing, so the sequence number stayed open.

**Fix.** It always signs a registry. `test/testdata/apply.txt` asserted the old behaviour in two places; both now assert it of a dry run, and a new line asserts that the number is taken.

**Cost.** Applying an unchanged file takes a slot and about four blocks, and raises the sequence number.
