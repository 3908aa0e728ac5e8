# A take-over failed after a record that it could not read

- **Bug:** 13422
- **State:** fixed
- **Found by:** a model that tested the changed defaults
- **Tests:** `TestATakeOverGoesOnAfterARecordThatCannotBeRead`, `TestAnOutageAfterTheOpeningHidesNoRepeat`

**How it showed.** The last record was damaged at every node, or it had expired and one of two nodes was down. Each `barge post --take-over` fenced the appender, exited with 5 and named no epoch. No release had the bug.

**Cause.** The [guard against a repeat](a-repeated-take-over-saved-its-files-twice.md) had to read that record.

**Fix.** A read gets 5 s, and 4 s more for each MiB of the largest file. If it fails, the command waits for a quorum to show the position, and tries once more. A record that it still cannot read counts as none of the files, and the command says so and appends.
If the chain does not answer, it exits with 5, names its epoch, and has posted nothing.

**Rejected.** To go on after the first failure would let any stall switch the guard off, and a stall is when a take-over is repeated.

**Limit.** Files count as new if the nodes show the position but serve their earlier records in neither try.

**Cost.** Such a take-over takes 10 s longer, or more with large files.
