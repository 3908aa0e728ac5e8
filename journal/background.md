# What leaves the replica's goroutine?

2027-01-05

## The problem

At `e09bd9a`, [40 validators with four cores](volume.md#240-blobs-a-block) saved 227 blobs a second where the genesis allowed 240. No round was lost, and a validator's VM had
over two cores idle. But 13 of 30 blocks were not full, and the smallest had 163 blobs.

The proposers' traces showed why. A proposer can ask for its posts only once it knows what its parent takes, and that is when the parent's parts are signed. After its height had opened
it often did nothing visible for 0.1 to 0.3 s: it coded its blobs, wrote them and waited for the fsync, all on the one goroutine. Meanwhile it neither asked for the posts that had come nor
took in their bytes. So its block stayed open until the seal, which made the next proposer late too.

We had [suspected](room-to-grow.md#120-validators-simulated) the 240 signed parts for each validator. That was wrong again: a proposer signs and sends them in 10 to 20 ms.

| A validator's CPU, ms a block | `e09bd9a` | `760f327` |
|---|---|---|
| All of the process | 496 | 524 |
| **The replica's goroutine** | **248** | **117** |
| Writing blobs to the page cache | 85 | 87, now in the background |
| Decoding batches, and hashing their blobs | 60 | 62, now in the background |
| Checking shards against their roots | 21 | 22 |
| The signatures of the parts | 10 | 10 |
| The signatures of a seal's posts | 10 | 7 |
| Reading, decoding and writing messages, with TLS | 178 | 192 |

These are profiles of 7 validators for 12 s and of 8 for 19 s, with blocks of 227 and of 240 blobs, on two different sets of VMs.

## What we did

All of it goes through the host's `Background`, so the simulator runs the same code from a seed (`093f28e`).

- **One job at a time.** A `worker` runs its jobs in order: one worker for the disk, and one for coding. Decoding a block takes about 60 ms and its shards need 230 ms of a 2 Gbit/s link,
  so more cores would not hasten it, and the first batch would wait for the last.
- **Every node writes in the background.** It used to write in place and only sync there. The blobs that arrive during one write share the next, and its fsync.
  A commit may overtake a write, which the store then leaves out.
- **A proposer goes on fetching while it writes.** It signs a part when the disk reports that blob durable, and the seal when the last is.
- **Blocks of up to 1 MiB are still coded in place,** which covers six blobs.

With that, [every block was full](volume.md#240-blobs-a-block).

## What it costs at six blobs

Nothing that we can measure. `f78ea88` and `c0542b3` ran alternately on an idle 32-core machine, each node with one thread, at the eager pace, where the proposer's write is on the way of every post:

```
GOMAXPROCS=1 barge bench --wan --signed --pace eager FLAGS
```

| Mean wait, s | Before | After |
|---|---|---|
| `--validators 25 --followers 10 --duration 45s --seed 1`: 131 posts a run | 0.531, 0.511, 0.519 | 0.529, 0.536, 0.538 |
| `--validators 20 --followers 10 --duration 50s --reads 20`, seeds 1 to 5 at once: 800 posts a run | 0.556, 0.540, 0.543 | 0.542, 0.548, 0.534 |

The first row looked like a loss of 15 ms, so we made the second. Single seeds there vary from 0.505 to 0.572.

## What did not pay

- **Coding small blocks in the background too.** Our first version rebuilt every batch there, and failed `TestNodesThatShareACoreSaveEveryPost` with 2.6 bytes received for each.
  A job waits twice for a crowded core, and meanwhile a validator pulled the blobs that it was rebuilding. It now counts those as arriving. With that mended,
  setting `smallBlock` to 0 at `89e48c2` passes, but with 44 blocks in place of 49, and at 97% of the bound on work in place of 67%.

We thought of these, and did not build them:

- **Naming a blob before it is durable,** which would tell the next proposer about 0.1 s sooner. A proposer that lost power could then hold signed parts without their bytes.
- **Checking shards elsewhere.** The transport could hash each as it arrives, but it would hash all of them, and the replica needs 55%.
- **Moving the precommit's and the commit's waits.** They find the blobs written, so a commit takes 4 ms.
- **Writing past the page cache.** It is the largest single item, but readers want the newest blobs, and the simulator's disk knows no such writes.
