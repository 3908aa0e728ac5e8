# After a cold folder had moved, the node wrote under the empty mount point

- **Bug:** 10208
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAPathWhoseFolderHasMovedGetsANewOneOnlyByTheOperatorsWord`, `TestANewPathGetsNoFolderWhileOneThatMayBelongThereIsMissing`

**How it showed.** After the runbook's move, 8 to 11 segments went to the system disk in 12 s. A new disk that was mounted there hid them. No release had the bug.

**Cause.** The record went with the folder, and a path without a record got a new folder.

**Fix.** The old path keeps a record without a folder, until it leaves the settings or the operator says `--replaced`. Nor does a new path get a folder while one is missing whose path has left the settings or cannot be read.
