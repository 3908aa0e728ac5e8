# A first start used an empty mount point

- **Bug:** 13258
- **State:** fixed
- **Found by:** a model that read the known issues
- **Tests:** `TestAFirstStartIsRefusedWithoutADiskThatTheMachineLists`, `TestAPathGetsItsFirstFolderOnlyOnceItsDiskIsMounted`

**How it showed.** A new node, a read-only home, or a new path in `storage.cold` put its data under a mount point whose disk was late. The disk then hid that data.

**Cause.** [The node's own list](a-node-started-on-empty-mount-points.md) has only the disks that it has used.

**Fix.** It also reads `/etc/fstab`. It does not start if a folder of its data has no files and lies under a listed mount point without a disk. A cold path there is `unmounted`, and gets no folder.

**Wrong guess.** A first version also refused a disk that was mounted below a listed mount point without one, such as `/mnt` in many cloud images.

**Limit.** A disk that only a systemd unit, ZFS or a person mounts, and that the node has never used, cannot be told from a plain folder.
