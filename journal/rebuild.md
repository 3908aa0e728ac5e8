# Rebuilding the index

2027-01-05. [docs/storage.md](../docs/storage.md#rebuilding-the-index) says how it works.

**The problem.** The index was the only place that said which block a blob belongs to. An independent review showed two results.
One flipped bit in an archive's index stopped the node, and the only advice, to move the store away, left it at height 0 for good with
every blob intact on its disk. And with the index gone and the segments kept, the start took all segments for staged blobs, wrote each
again, forgot them at the first commit, fetched them again and filled the disk.

## The options

| | What a rebuild reads at 18 days | What it needs of peers | Why not |
|---|---|---|---|
| Hash the segments, and match the blobs to peers' headers | 1.22 TB | Every header, and a certificate for each block of the window | An archive's old certificates exist nowhere else, so all its old blocks would lose their proofs. The node would not know its own tip |
| The same, with certificates salvaged from the damaged index | 1.22 TB | Every header | It saves nothing if the index is gone, and needs a reader of broken Pebble files |
| Commit records between the blobs in the segments | 9 million record heads | Expired headers | One damaged length hides the rest of a segment, and searching for the next record is unsafe, because a client's blob can imitate one. Empty blocks would dirty a segment that the next commit must sync |
| The segments as the log, with the index never synced | The same | The same | The same, and it changes the commit path and every argument about crashes |
| **A catalog beside the segments, with a slot for each height** | **13.7 GB** | **Expired headers; an archive nothing** | It costs 1.1% more disk |

Only the last was built; the others lost on these arguments and sizes. The first survives as the fallback for a block whose entry is
damaged too, where it reads only the segments around the gap. Slots of one size waste a third of the catalog, and in return there is no framing to
lose, any entry can be read or mended by its height, and writing one twice is harmless.

The headers come by the descent that a rebase already had. The store puts the catalog's entries in as if they were backfilled headers, and
`Missing` then names the gaps. So the protocol gained one short file, and three places where the replica holds still.

## Whether the commit waits for the entry

`BenchmarkLive`, 1,000 full blocks with 81 signatures, three runs of each in turn, `GOMAXPROCS=4`, on a machine with a load average over 100.
The third row differs from the second by one condition in `persist`, and was not kept in the history.

| | Commit p50, ms | Commit p99, ms | Written per blob byte |
|---|---|---|---|
| No catalog | 0.57, 0.53, 0.79 | 3.3, 3.0, 6.8 | 1.034 |
| **An entry without an fsync** | 0.72, 0.69, 0.89 | 3.5, 3.2, 7.5 | 1.045 |
| An entry with an fsync | 1.35, 1.42, 1.67 | 4.8, 6.7, 11.9 | 1.050 |

A second fsync would be in the wait of every post, and on a slow disk it is the larger part of a commit. Without it, a power cut that
also destroys the index costs a second of commits, which the peers have. So the node syncs the catalog once a second, off the loop.
That adds a page or two a second, about as in the third row.

Sync pays more, since it writes an entry for every block: batches of full blocks went from 642 and 583 to 579 and 542 blocks a second, and batches
of tiny blocks from 11,800 and 9,700 to 8,300 and 7,400.

## How long it takes

A real node without its index, with `GOMAXPROCS=4` on the same busy machine, one run each. The blobs had 16 bytes; a rebuild does not read them, so their size plays no part.

| Store | Catalog | Index | Time | Peak resident memory of the node |
|---|---|---|---|---|
| 1,555,200 heights, 9.3 million blobs, 1 validator | 1.8 GB | 1.0 GB | 274 s | 73 MB |
| 100,000 heights, 120 validators | 0.84 GB | 0.57 GB | 28 s | 88 MB |

Both at once, 18 days with 120 validators, was not run; at the second row's rate it is 7 minutes, and more as the index deepens. No store of 1.2 TB was built.

## What went wrong on the way

- We first counted the rebuild's goal as the syncer's target. A node that is behind puts the target's certificate in its replies, it had none, and
  an honest peer banned it. The simulator found that in 2 of its first 2,000 seeds.
- A blob that a rebuild cannot find gets a place in a new segment, after the last commit. A second rebuild would have taken that segment for staged blobs and
  deleted it. `pastReserved` prevented that, and [lost the staged blobs](bugs/a-rebuild-forgot-the-blobs-of-a-lock.md). Such a blob now goes on a shelf.
- We first synced the catalog inside `Prune`, which an existing test holds to no fsync. It is a call of its own now.

Six one-line bugs were planted in the rebuild, and the store's tests caught all six.

## Siblings

We looked for other places where the node trusts the index about the segments, or gives advice that cannot be followed.

- An index restored from a backup beside newer blobs opened as an older store, with the same rewriting and fetching. An entry above the index's tip now counts as damage.
  That also catches most of the lost last batches that the witness could miss.
- With the catalog gone as well, the old fault would be back. The store refuses to start if more than a segment and a half is undescribed.
- A validator with `storage.keep` was told to connect to a node that has a block, but dialed only the validators among its contacts, and an archive is usually a follower.
  It now dials every contact. A validator that is an archive had the same advice and the same fault. Both messages now name the setting, `contacts`.

**Why the long runs missed it.** Chaos answered a corrupt index by removing the whole store, as the runbook said, and had no archive, so the loss was the expected
outcome. Nothing removed the index and its witness together. The simulator never touched Pebble's files, and the test of archives took a validator as the source.
A node that stops by itself is now always an incident in chaos. The simulator removes or ruins the index, and if that is the only loss it holds the node to its old range and its locked blobs.
