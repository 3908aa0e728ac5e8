# A cold disk that did not know its size was full

- **Bug:** 12404
- **State:** fixed
- **Found by:** a model that tested the disks, by reading
- **Tests:** `TestADiskThatDoesNotKnowItsSizeIsNotFull`

**How it showed.** In a test, a file system that reports no blocks, as FUSE can, got no segment. No release had the bug.

**Cause.** Its free room was taken as zero.

**Fix.** A size of zero counts as unknown, and a write finds out whether there is room.
