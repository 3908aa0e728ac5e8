# An index on its own volume is never rebuilt

- **Bug:** 2405
- **State:** open
- **Found by:** a model that tested the store
- **Tests:** `TestAnIndexOnItsOwnVolumeIsRebuilt`

**How it shows.** `data/store/index` is a mount point, and the index is damaged or its disk replaced. Every start ends with "device or resource busy", and blames the disk. Emptying the volume does not help.

**Cause.** `DiscardIndex` sets the index aside by renaming its folder, which a mount point does not allow.

**Suggested fix, untried.** Move the folder's files into a subfolder, if it cannot be renamed or is a link.
