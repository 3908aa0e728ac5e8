# A repeated take-over on a slow link is saved twice

- **Bug:** 13455
- **State:** open
- **Found by:** a model that tested the fixes of the changed defaults
- **Tests:** `TestARepeatedTakeOverWhoseRecordsDoNotArriveSavesNoFileTwice`

**How it shows.** `barge post --take-over` was repeated with a file of 2 MiB, over a downlink of 1 Mbit/s. It warned that it could not read the last record, appended the file again, and exited with 0, in two of two runs.

**Cause.** Since [13422](a-take-over-failed-after-a-record-that-it-could-not-read.md), a record that does not arrive in two tries counts as none of the files. Each try has a fixed time, here 13 s, and ends although bytes still arrive.

**What has been tried.** To fail instead was 13422: no standby could then take over after a lost record. A read that makes progress should not end, which is untried.
