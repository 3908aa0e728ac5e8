# One read of an old record scanned an archive's whole gap

- **Bug:** 10506
- **State:** fixed
- **Found by:** a model that tested ordered streams
- **Tests:** `TestASearchForARecordStepsOverAnArchivesGap`

**How it showed.** With 150,000 skipped blocks one read took 4 to 5 s. Twelve such readers locked a token holder out, and 60 strangers' posts took the node from 90 to 746 MB.

**Cause.** The search tried every skipped block of the namespace, and kept an error for each.

**Fix.** It steps over each run of blocks that stand alike, and keeps one error for it.

**Found on the way.** A skipped block may come between the search and the verdict that no contact has any more. So a 410 rests on a second search, after that verdict.
