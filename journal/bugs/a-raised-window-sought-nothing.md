# An archive that had begun with a shorter window never sought the history, and looked complete

- **Bug:** 280
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestARaisedWindowCountsWhatWasGivenUpAsSkipped`, `TestANodeThatBecomesAnArchiveSeeksWhatItHadPruned`

**How it showed.** Two twin archives got new disks in turn. The first was given a copy of an ordinary node's store, or started once without `storage.archive`.
It showed the runbook's sign, and said 410 for all ten old blobs that its twin served. After the second disk was replaced, both did.

**Cause.** Only a jump made older blocks. A store that came to a longer window in another way had none, so the node sought nothing and its status had no line `older`.

**Fix.** At each start, all that is inside the node's window and was given up becomes older blocks that were skipped. The headers are there. `earliest_height` does not move.

**Cost.** Raising a window now fetches its part of the history from any contact that has it, which takes that much disk, also after `barge prune` had deleted it.
Until every contact has said that it lacks them, those blobs get 503 and not 410, and so does `/v1/events` from a height among them. That lasts for as long as a contact is down, and a tour longer: it may have them.
The fix caused [bug 353](a-start-deleted-blobs-after-a-raised-window.md).
