# Slow disks

How does a node keep up when each fsync takes 0.2 s? It did not, even at 8 MB/s (bug 8750).

## The limit

A commit syncs the segment, the index and the catalog, each after the other, however many blocks it has. That is 0.6 s, in which an eager chain makes two or three blocks.
So the node keeps up only if a commit takes all that has arrived during the last one. It then lags by one to two commits at best.

## What changed

A disk counts as slow while the last commit took over 0.1 s. The first four changes apply only then.

1. A follower commits the run of decided blocks whose rows are here, and not only the first.
2. The fetched blocks that follow a live one join its commit.
3. Sync asks for more while a commit runs, also near the tip.
4. Small blocks are committed on a worker too, so that the loop goes on reading and relaying.
5. Sync hands over up to 64 MiB at once, in place of 4 MiB.
6. No rows are staged while a commit runs. Their fsync could come just before the commit's own.

**A wrong guess.** We expected the 4 MiB to be the whole fault. With 1, 4, 5 and 6 a follower kept up, and a validator lagged by 7.5 s after 15 s, as before.
Its postponed votes decided one height after another, and each live commit came before the blocks that sync had waiting.
It also sees no certificate beyond its open heights, so it did not know that it was behind. That led to 2 and 3.

## What each gains

`TestASlowDiskKeepsUp` plays 7.5 MB/s for 20 s among four validators and three followers, in the simulator. These are the slow node's lags in seconds, from one seed each.

| | A validator: mean; p99 | A follower: mean; p99 |
|---|---|---|
| Before, and still growing | 4.1; 8.3 | 3.0; 4.8 |
| **All changes** | **1.5; 2.8** | **0.7; 1.3** |
| Without 2 | 3.1; 5.4 | 0.7; 1.2 |
| Without 3 | 1.8; 3.2 | 0.7; 1.3 |
| Without 4 | 1.9; 3.5 | 0.6; 1.1 |
| Without 5 | 2.3; 3.7 | 0.7; 1.3 |

We did not take out 1 or 6 alone. The simulator has no lock on the segment, so it cannot show 6.

With `-slow-disk-load 4`, which is 30 MB/s, the follower lagged by 0.7; 1.4 s and the validator by 2.2; 4.3 s, in one run each.
But with the slow validator the chain made only 32 blocks in 20 s, against 76, and small posts waited 1.3 s on average, against 0.6.
That run fails the test's check that blocks come faster than commits. We suspect the validator's own turns, which are a quarter of all, and did not trace it.

The same nodes ran as processes at 30 MB/s for 25 s, with `barge bench --traffic harbor --slow follower-disks`, on a RAM disk. They shared three cores of a machine that was overloaded, so the waits say little.
Before the change, 3,206 of 8,008 posts were unsaved 5 s after the end. After it, none of 8,050 was. That is one run each.
With `--slow validator-disks` it was none of 8,057 before, and 5 of 8,082 after. No post enters at a validator there, and the benchmark does not report that node's lag. The chain made 1.3 blocks a second before, and 0.9 after.

## The fsyncs of one height

We printed the stack of each fsync in the simulator. The two copies of the signing record are written side by side, and count as one.

| Write | Who | Where | Why it stays |
|---|---|---|---|
| The open, the parts, the seal | The proposer | Loop | Each is durable before it is sent |
| Staged rows | Validators, and followers of large blocks | Worker | A vote vouches for them. Rows that come during one write share the next |
| The prevote, the precommit | Validators | Loop | As the first |
| An open, once round 0 is overdue | The other validators | Loop | Likewise |
| Others' statements, after a second without a signature | Validators | Loop | Their signers' recovery relies on it |
| The segment, unless all is staged | All | With the commit | The index must name no blob that a power cut can take |
| The folder, for each new segment | All | With the commit | Likewise |
| The index, the catalog | All | With the commit | See below |

A follower pays three in a row for a commit, now however many blocks that has, and on a slow disk none on its loop. A validator that votes also pays two on its loop, and a proposer five.

## Not tried

- **The index and the catalog side by side** would save one of three. But a catalog that is ahead of its index is how a start knows that the index has lost batches, or is an old backup.
- **One write for the last parts and the seal** would save a proposer one. It changes the voter and the remote signer.
- **Saving others' statements less often on a slow disk** would free the loop, but lengthens the time in which a power cut forgets them.
