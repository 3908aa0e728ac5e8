# Every restart measured every cold file before the node was live

- **Bug:** 12357
- **State:** fixed
- **Found by:** a model that read the fix of bug 12403
- **Tests:** `TestALargeFolderIsMeasuredAgainOnlyIfItIsACopy`

**How it showed.** By reading: a full hard disk has over 100,000 segments, and the node was `filling` until it had asked for each one's length. That was not timed on a hard disk.

**Cause.** [The check](a-cold-file-that-was-cut-short-passed-for-whole.md) is for a folder that may be an interrupted copy, and no start knew whether it was one.

**Fix.** For a folder of over 1,024 files, the fast disk notes the inode and the change time of its stamp, which no copy keeps. While they match, the lengths are not asked for again.

**Cost.** A file that is cut short in place in such a folder waits for a read or the scrub. Each new stamp costs one more small write. Other systems than Linux still measure at each start.
