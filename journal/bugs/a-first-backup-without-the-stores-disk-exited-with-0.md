# A first backup without the disk of its store exited with 0

- **Bug:** 12763
- **State:** fixed
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestALinkIntoADiskThatIsAwayIsFollowed`

**How it showed.** `data/store` was a link into a disk that was not mounted. The backup had no block, and gave no warning.

**Cause.** `home.Resolve` stopped at a link that led nowhere, so no data folder seemed to lie on the disk that `mounts.txt` named.

**Fix.** It follows such links too. A backup also refuses a store that is such a link, whatever `mounts.txt` says.

**Cost.** None.
