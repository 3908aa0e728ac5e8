# A hot file displaced a cold one by its name alone

- **Bug:** 12401
- **State:** fixed
- **Found by:** a model that reviewed the design
- **Tests:** `TestAColdFileGivesWayToAHotOneOfItsNameOnlyIfThatHasItsBytes`

**How it showed.** An earlier release, which knew no cold folders, repaired part of a cold segment into a file on the fast disk. After the next upgrade an archive gave 503 for 2 of 55 blobs.

**Cause.** A start took two files of one name for an interrupted move. The cold one was never read again, and was pruned in time.

**Fix.** The next listing compares them, and sets the cold one aside if they differ. Damaged blocks are repaired from it.
