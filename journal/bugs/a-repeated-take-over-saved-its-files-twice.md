# A repeated take-over saved its files twice

- **Bug:** 13402
- **State:** fixed
- **Found by:** a model that read the documents
- **Tests:** `TestARepeatedTakeOverSavesNoFileTwice`

**How it showed.** `barge post --take-over` saved some of its 30 files, and exited with 5 in a stall. The help calls that safe to try again. The same command then appended all 30. No release had the bug.

**Cause.** A take-over goes on after the last record, whatever that is. Only a printed line told the user to repeat it in another form.

**Fix.** Once its epoch is open, the command reads the end of the log. If that has its first files, from the first record of an epoch on, it exits with 2. It gives the `--epoch` and `--number` that finish the earlier post, and those that save the files again.

**Rejected.** To skip those files in silence would drop a record that is meant to equal the last. A note on the user's disk would be lost with a container.

**Limit.** If another appender has saved records in between, or a record has expired or [cannot be read](a-take-over-failed-after-a-record-that-it-could-not-read.md), the files count as new.

**Cost.** A take-over reads one record, and more while they equal its files. Two deliberate take-overs with the same first file need `--epoch` and `--number` for the second.
