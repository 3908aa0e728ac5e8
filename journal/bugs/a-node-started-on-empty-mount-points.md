# A node started on empty mount points

- **Bug:** 12400
- **State:** fixed
- **Found by:** a model that read the known issues
- **Tests:** `TestAStartWithoutTheDiskOfSomeDataIsRefused`

**How it showed.** With `data/`, or `blobs/` and `index/`, not mounted, a node took its store for lost and filled the disk beneath.

**Cause.** An empty mount point looks like an empty folder, and all that the node knew of its disks lay on them.

**Fix.** A start lists in the home's `mounts.txt` the mount points that hold its data or its state. A later start, or a command on the stopped node, is refused if one of those is neither mounted nor has the data in its place. A new, empty disk is accepted.

**Cost.** To go on without such a disk, the operator deletes that file.

**Limit.** A read-only home cannot keep the list, and says so in the log. It and a first start [go by `/etc/fstab`](a-first-start-used-an-empty-mount-point.md). A bind mount of the same file system is not seen.
