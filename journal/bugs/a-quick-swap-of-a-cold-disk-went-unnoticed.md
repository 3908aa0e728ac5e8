# A copy that took a cold disk's place within a second was not checked

- **Bug:** 13260
- **State:** fixed
- **Found by:** the seeded test of operators' actions
- **Tests:** `TestACopyThatTakesAFoldersPlaceBetweenTwoTurnsIsMeasured`

**How it showed.** A cold disk and its copy were swapped under a running node. The one that came lacked a file, or had one cut short, and the node went on saying that it was whole. No release had the bug.

**Cause.** A folder was listed and measured only after it had been seen away, or if its stamp had changed. Between two turns of the chore neither shows.

**Fix.** Each turn also compares the stamp's inode and time of change with the last, and no copy of a file keeps both.

**Limit.** That needs Linux, and an image of the whole device keeps both. The simulator's files have neither, so its operator now leaves the mount point empty for two seconds.
