# A slow disk fell behind for good

- **Bug:** 8750
- **State:** fixed
- **Found by:** a model that tested gray failures over real TCP
- **Tests:** `TestASlowDiskKeepsUp`

**How it showed.** At 8 MB/s, a node whose fsyncs took 0.2 s lagged ever further, and refused posts.

**Cause.** A commit takes three fsyncs in a row. Live blocks were committed one at a time, and fetched ones 4 MiB at a time.

**Fix.** A commit takes all the whole blocks that follow the tip, however they have come. See [slow disks](../slow-disks.md).

**Cost.** Up to 64 MiB of fetched blocks are on their way to the disk, beside the window of sync. The node still lags by one to three commits.
