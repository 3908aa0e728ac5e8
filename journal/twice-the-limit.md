# Twice the limit, and the first run on a fresh machine

2027-01-08

## The problem

Offered twice its limit, Harbor's mix [saved 72 to 87% of the best rate](backlog.md#overload), where 90% is the target. Two of twelve runs also missed the limits of the healthy and the bursting load, each the first on a fresh machine.

All runs here had 16 validators and 10 followers on one VM with 32 threads and a shared host, with emulated links of 1 Gbit/s and a RAM disk. Each figure is one run unless more are listed.

## A fresh machine

A VM gets its memory from its host when it first touches it, and the guest counts that as system time.

| | First time | Second time |
|---|---|---|
| Writing 6 GB to the RAM disk, system seconds | 21.4 | 3.2 |
| Harbor at 30 MB/s with seed 1: cores in user mode | 6.0 | 6.0 |
| Cores in the kernel | 8.8 | 4.6 |
| A validator's ns for each byte | 18.1 | 12.0 |
| Small posts' mean and p99 | 0.68; 0.99 | 0.63; 0.94 |

On another fresh machine we first filled and freed 90 GB. Its first run then took 12.0 ns a byte, at twice that load. All later runs began so.

The host also matters. Three runs in which it withheld 4, 9 and 15 of the cores had a small p99 of 1.08, 3.26 and 1.41 s. `/proc/stat` shows that as steal.

## Where overload's time goes

| | Offered 60 to 64 MB/s | 110 to 120, before the changes |
|---|---|---|
| Idle cores | 9 to 11 | 8 to 10 |
| The generator and the links, in cores | 4.5 to 5.2 | 5.4 to 5.8 |
| The p99 of how late the generator sent, in ms | 2 to 3 | 3 to 16 |
| Batches' part of the saved bytes | A third | 58 to 74% |
| Validators that were handed each large blob | 1.7 to 1.9 | 2.7 |
| Received for each byte | 1.24 to 1.26 | 1.35 to 1.60 |
| MB dropped between validators | 1 to 5 | 23 to 30 |
| Committed, in MB/s | 53 to 56 | 44 to 52 |

So the processors are not the limit, and refusals are cheap: reading and discarding bodies took a tenth of a follower's time. Three things cost the rate.

1. **The mix changes.** The rollups get their fair part before the large one gets more. Their batches go to three gateways, where pieces go to one. Promise P11 needs those copies, so they stay.
2. **Seals waited for late gifts.** A gift that was old counted as having missed a turn, and in a backlog all are old.
3. **Pieces were committed, and their payloads were not finished.** The room that a block made went to any piece that asked.

## What was built

- A node lets no payload begin until a block has passed without a refusal in its namespace.
- A node cannot tell which signed pieces belong together. So package `client` begins a namespace's payloads in order, 128 MiB at a time, and the benchmark's large rollup does the same when it signs.
  **That rollup's surplus then waits in the client, and no longer reaches the node.** Its wait is still counted from when it was due. In the commons, and with full blobs, all of the surplus reaches the nodes and is retried.
- A client is told to sign again if its post still waits at the entry node after half of the signature's life.
- No seal waits for a gift in a backlog.
- `Node.PostPayload` no longer copies the payload for each try.

These ran with `--load 112 --duration 30s --warmup 6s --drain 1s --scan 0 --seed 1`. Runs of one build differ by about 3%, so only the last difference is clear of the noise.

| Build | Posts | Committed | Saved | From a height's opening to its seal, in ms |
|---|---|---|---|---|
| The first three changes | Commons | 51.0 | 51.0 | 71 |
| And no wait for gifts | Commons | 49.7 | 49.5 | 73, with a lost round |
| And no hedges in a backlog | Commons | 53.0 | 52.3 | 50 |
| The same | Shares | 51.8 | 51.3 | 69 |
| The same, but the client begins every payload at once | Shares | 50.8 | 43.6, and falling | 55 |

The hedges stay, since a gateway could otherwise withhold a batch for whole turns. The last row is what a program gets that signs pieces itself and has no such limit.

## The result

`278b2b94`, with a driver that also logged dropped segments, on a machine whose memory had been touched:

```
TMPDIR=/dev/shm barge bench --traffic harbor --wan --validators 16 --followers 10 --duration 18s --warmup 6s --drain 1s --scan 0 --load LOAD --seed SEED [--signed]
```

| Load | Posts | Seeds | Saved, in MB/s | Of 56.0 | Cores that the host withheld |
|---|---|---|---|---|---|
| 62 | Commons | 1 | 56.0 | | 0.8 |
| 112 | Commons | 1, 2, 3 | 51.6, 48.4, 50.8 | 92, **86**, 91% | 0.9, 3.8, 1.1 |
| 112 | Shares | 4, 5 | 53.1, 49.3 | 95, **88**% | 2.4, 0.9 |

**So the mix misses 90% in two runs of five.** Earlier builds saved 53.4, 55.3 and 54.0 at loads of 60, 64 and 70 in the commons, and 56.8 at 60 with shares. Against that last figure, three runs miss.
Before the changes, and not in turn with these, loads of 110 and 120 gave 50.4 and 50.1 in the commons, and 48.7 and 37.9 with shares. So the commons gained nothing that we can measure.

Full blobs ran with `--wan --mbit 1000 --validators 16 --followers 10 --max-blobs 4096 --block-bytes 64MiB --retention 30s --reads 0 --drain 1s --rate RATE`. One blob in ten of that traffic is smaller.

| Build | `--rate 480` | `--rate 900` | Of 55.9 |
|---|---|---|---|
| Still waiting for late gifts, 30 s, seed 1 | 55.9 | 50.3, with a lost round | 90% |
| `278b2b94`, 18 s, seed 2 | 52.7 | 55.0 | 98% |

Next to try: a proposer deals half of its block 0.19 to 0.24 s after its parent's seal in overload, and after 0.16 s at the best rate. We suspect the planning of twice as many small posts.

## Dividing a payload between two blocks

A small post waits for all the bytes of its block and of its parent, so its tail came from blocks of 20 MB and more. Payloads waited 1.3 s, and may wait 3.
An ingress validator now fills a tenth of a turn with new pieces, and gives the rest to the next turn. In a backlog it holds nothing back.

| Small posts' p99 | Before | After |
|---|---|---|
| `TestAQuarterOfHarbor -harbor 16 -harbor-seconds 20`, seeds 1 to 4: calm | 1.08, 0.96, 1.18, 1.11 | 1.02, 0.93, 1.13, 0.98 |
| Its burst | 1.21, 1.28, 1.56, 1.25 | 1.19, 1.19, 1.15, 1.25 |
| The benchmark, healthy, seeds 1 to 3 | The three runs with steal, above | 0.89, 0.89, 0.86 |

The benchmark's builds ran in turn, but its host disturbed only the older one, so that row is no comparison. Undisturbed runs of older builds had 0.90 to 0.97.
The price is 0.1 s of a calm payload's mean wait, and 0.2 to 0.3 s in a burst.

Two runs with `--duration 30s --burst double,spike --burst-at 1s` met every limit. The one with shares was the first on a machine whose memory had been touched.

| Small; batch; payload | Twice the load | The spike |
|---|---|---|
| Commons, seed 1, still waiting for late gifts | 1.33; 2.47; 2.30 | 1.17; 1.78; 2.74 |
| Shares, seed 4, `278b2b94` | 1.37; 3.06; 2.45 | 1.36; 1.73; 2.91 |

## Every way in and out, again

`BenchmarkWays` at `27dc96e1`, three requests each, on six cores of a busy machine. Milliseconds to post and to read:

| Way | 2 KiB | 3 MB | 16 MB |
|---|---|---|---|
| Batch | 18; 0.4 | 100; 17 | 234; 64 |
| Payload | 69; 0.5 | 86; 7 | 282; 37 |
| Alt-DA | 26; 0.4 | 152; 9 | 345; 40 |
| Nitro | 12; 0.4 | 143; 17 | 298; 76 |
| Celestia | 14; 0.9 | 152; 11 | 406; 56 |
| Alt-DA at the proxy | 18; 1.5 | 130; 12 | 270; 62 |
| Package `client` | 63; 1.4 | 163; 9 | 262; 31 |
| `barge post` and `get` | 978; 19 | 859; 55 | 360; 132 |

**`barge post` is still the worst, if it is run twice within a second.** Each run needs a fresh testimony, and a node asks the validators once a second.
Asking more often would raise what strangers can make all validators sign. Keeping a testimony between runs would let a run believe a block that has just been given up. We did neither.

## What is left

`posts` and its subpackages are half as large again as at `b930fe78`. By reading we found no large part that no promise or measured gain rests on. None was taken out to test that.
