# The benchmark lost a machine's record at overload

- **Bug:** 11105
- **State:** fixed
- **Found by:** a model that tested `f9313310` among 520 nodes
- **Tests:** `TestAHostHasItsRecordSoonAfterTheDrainThoughNobodyAnswersItsReads`

**How it showed.** At 60 MB/s for 100 s, the large rollup's machine wrote no record before its time was up, so the run failed. Its nodes had committed to the end.

**Cause.** Every machine stops its nodes and readers when the drain ends, and `run.sh` allows 5 s more. A payload that was saved in the drain's last moment was read back for 15 s all the same, at readers that had gone. The check of receipts could take another 15 s. Only a backlog that outlasts the drain has such payloads. This is from reading the code, since that machine's log was not kept.

**Fix.** On one machine among several, reads and checks end 1 s after the drain. A post that is not read by then counts as unread, and a receipt whose block has not come fails the run as unchecked.

**Cost.** None.
