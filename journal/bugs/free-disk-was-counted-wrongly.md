# Free disk was counted in the wrong unit, and on one volume only

- **Bug:** 513
- **State:** fixed
- **Found by:** a review of outside assumptions
- **Tests:** `TestPostsAreRefusedBeforeTheDisksFill`

**How it showed.** By reading: `barge_disk_free_bytes` multiplied by `f_bsize`, and Linux counts free blocks in `f_frsize`. It also missed a volume that is mounted inside `data/store`.

**Fix.** It uses Pebble's `GetDiskUsage`, on each folder that grows. The test has such a volume. No test has a file system whose two sizes differ.

**Cost.** None.

**Checked.** A model-written second reading found nothing, by reading alone.
