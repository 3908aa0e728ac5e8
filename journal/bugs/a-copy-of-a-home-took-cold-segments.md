# A copy of a home took the original's cold segments away

- **Bug:** 10207
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestACopyOfAHomeChangesNoColdFileAndAMovedHomeKeepsThem`, `TestAStoreGetsBackTheSegmentsThatACopyOfItHasSetAside`, `TestPruningACopyThatCannotSeeItsOriginalDeletesNoColdFile`

**How it showed.** An archive's home was copied, as for a rehearsal, and the copy later ran for 5 s. The original then gave 503 for up to two thirds of its blobs. No release had the bug.

**Cause.** Nothing tied a folder to one home. The copy set every newer segment aside, and the original never looked there.

**Fix.** The [stamp](../cold-folders.md#stamps) names the store. Another store changes nothing in the folder while the named one has it on record, so a home can still be moved. Damaged blocks are repaired from what is set aside.

**Limit.** A copy that cannot see the original, as in another container at the same path, looks like a snapshot that was put back, and takes the folder. A running original then stops writing there, and gets its segments back after a restart.

**Pruning such a copy** deleted the original's cold blobs. The stamp now has its owner's window, and keeps the longest window of any earlier owner. A store with a shorter one refuses the folder, also if it has run there before, or was pruned while the disk was away. A snapshot with the original's path and inode counts as another owner once it has missed two stamps. Before that no program can tell the two apart.

**Cost.** To shorten the window of a home that was moved or put back, the operator must delete the stamp once, as the error says.

**Wrong guesses.** The first version removed a file without a marker if the store had the same bytes elsewhere. Such a copy then deleted what the original had moved since. And the chore pruned a folder that it had just refused.
