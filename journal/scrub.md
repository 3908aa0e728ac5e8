# The scrub's pace

The scrub checked a block in full, and then rested 100 times as long, or 5 s. At 30 MB/s that took 31 ms for the block, and 47 to 265 ms for its hints among 100 million. By extrapolation it saw 8% of the blocks before they expired.

## Options

| Option | Why not |
|---|---|
| Full checks, faster | 7.5 blocks a second would take up to two cores |
| Two readers that trail the tip by a quarter and three quarters of the window | That reads only twice the load. But it repeats every burst, reads nothing of a young chain for days, and skips what passes during a restart |
| A pass in half the window | A block that is committed just after a pass begins waits for the next, so some get one read |

None of those was built. A pass now takes a third of the window at most, so any window has two whole ones. Each block is due when its share of the pass's bytes has been read.
The full checks keep their hundredth of a core. Between them the scrub reads the blobs, the certificate's bytes and the catalog's entry, four blocks at a time if it is late. Signatures and hints lie only in the index, which has checksums of its own.

A pass used to begin at a random height. It now goes on from a height that is saved each minute, or a weekly restart could leave blocks unread.

No pass is hurried to take under an hour. So benchmarks with a retention of minutes do not pay for it, and their CPU figures leave it out. [Cold folders](cold-folders.md#figures) has its cost.

## Figures

`TestTheScrubReadsEveryBlockTwiceAWindow`, in virtual time, with load in waves and five restarts a window. A full check takes ten blocks' time.

| Blocks in the window | Fewest reads of a block | Mean |
|---|---|---|
| 300 | 2 | 2.5 |
| 3,000 | 3 | 3.1 |
