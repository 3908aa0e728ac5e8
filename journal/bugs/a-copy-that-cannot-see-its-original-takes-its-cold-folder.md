# A copy that cannot see its original takes its cold folder

- **Bug:** 13413
- **State:** open
- **Found by:** a model that tested the disks
- **Tests:** `TestACopyThatCannotSeeItsOriginalLeavesItsColdFolderAlone`

**How it shows.** An old copy of a home runs at the original's path, as in another container, with the same cold folder. It sets the newer segments aside. In the test the original then finds 28 blocks damaged, and repairs them from those files after its next start. Nothing is deleted.

**Why it stays.** The copy sees what a snapshot sees that was put back, and that one must take its folder. [Bug 10207](a-copy-of-a-home-took-cold-segments.md) fixed every copy that can see its original.
