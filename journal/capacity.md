# Capacity

## The problem

Healthy waits among 520 nodes were within twice the limit that distance sets. Capacity was not: a link carries 114 MB/s of blobs, and the chain about 45. So a minute after an outage of 30 s, payloads still waited 16 s.

A model that tested `f9313310` played five jobs, **each once**, on 120 validators and 400 followers. They had 220 VMs with four cores each, four followers to a VM, real TCP in five emulated regions, 1 Gbit/s a node, an MTU of 60,000, registered shares and a retention of 30 s.
The hosts withheld 7 to 10% of most VMs' processor time, and up to 63% of the worst. No record showed a wrong answer, and all 174,146 recorded posts were saved. Times are in seconds.

| Flags beside `--traffic harbor --warmup 5s` | Window | Small: p50 | p99 of the worst 10 s | Batch, worst | Payload, worst | Targets |
|---|---|---|---|---|---|---|
| `--clients --wipe-validators 39 --wipe-followers 100 --kill-at 25s`, for 90 s | Before the wipe | 0.67 | 1.07 | 2.96 | 2.05 | 0.8, 1.3, 2 |
| | The 10 s after it | 1.30 | 2.27 | 3.37 | 5.54 | 1.5, 3, 5 |
| | After that | 0.73 | 1.43 | 2.46 | 3.29 | 1, 1.5, 2.5 |
| `--ordered --rolling 250ms --clients`, for 70 s | 279 restarts | 0.71 | 1.58 | 4.53 | 4.01 | 1, 1.5, 2.5 |
| `--cut us-east,us-west --outage 30s --outage-at 5s`, for 100 s | 35 to 65 s after the heal | 0.80 | 2.95 | 2.82 | **21.9** | 0.8, 1.3, 2 |
| `--replace-validators 40`, for 90 s | While the charter is proposed | 0.77 | **75.9** | **68.6** | 3.88 | 1, 1.5, 2.5 |
| `--load 60 --overload`, for 100 s | All | 1.00 | 4.79 | 6.90 | [Not recorded](bugs/the-benchmark-lost-a-record-at-overload.md) | 1.5, 3, 5 |

### Where the time went

The limit is the link: 125 MB/s, less what TCP, TLS and the 85 shards for 80 take. The chain carried 45, judged by what validators received, which is 2.5 times less.

| From the seal, at the median height | At 30 MB/s: half | 90% | The last | Offered 60: half | 90% | The last |
|---|---|---|---|---|---|---|
| Validators have the header | 0.066 | 0.120 | 0.223 | 0.078 | 0.129 | 0.184 |
| They have the rows, and prevote | 0.165 | 0.229 | 0.315 | 0.238 | 0.274 | 0.418 |
| They precommit | 0.258 | 0.286 | 0.352 | 0.329 | 0.353 | 0.450 |
| They have committed | 0.351 | 0.377 | 0.707 | 0.420 | 0.449 | 0.677 |
| Followers have committed | 0.374 | 0.458 | 24.5 | 0.708 | 1.933 | 29.1 |

| Offered 60 | Cores at work | The protocol's goroutine | Sending, of 1 Gbit/s | Machine busy | Disk | Stolen |
|---|---|---|---|---|---|---|
| The first 90% of the validators | 0.73 | 20% | 67% | 40% | 7% | 10% |
| The last 10% | 0.73 | 27% | 59% | 35% | 11% | 29% |
| The first 90% of the followers | 0.32 | 28% | 31% | 69% | 18% | 8% |
| The last 10% | 0.27 | 21% | 9% | 57% | 17% | 21% |

A validator sent 1.86 bytes for each byte of the chain, at which ratio its link ends at 61 MB/s. The last followers were last for want of processor time. We guessed that validators spent the rest of their time waiting for one dealer.

## The tools

`BenchmarkCapacity` plays a quarter of this in the simulator, among 15 validators and 15 followers. Before any change it saved 47.1 of 60 MB/s, and a validator sent 1.87 bytes for each, so it shows the same limit. It first took 29 GB, since its disks are in memory. With disks that share their bytes it takes 3.

A quarter over real TCP on one machine is a poorer guide. Two networks of 30 and 45 nodes on 16 cores each kept 16 to 129 threads waiting for a core, and the same commit saved from 9.8 to 12.6 of 15 MB/s.

## Harbor's charter cannot carry 60 MB/s

The pace counts weight, and among 4,096 blobs in 64 MiB a small post weighs 16 KiB. So Harbor's mix at 60 MB/s weighs 68 MB a second, where one block a second allows 67.1. No code can pass 59 MB/s with that charter, and at 60 every sender is beyond its share.
Runs at 60 and 75 MB/s therefore add `--block-interval 500ms`, for the old build as for the new. That is a change of flags, and no gain of the code.

## What held it, and what was done

The guess was half right. Large blocks did wait for their one dealer, but the others were half empty while posts waited, and curing the dealer alone saved no more bytes.

| Cause | Change | Entry |
|---|---|---|
| A follower took a queue for withholding, and uploaded each piece 2.6 times. Gifts came too close to their turn's seal | Copies only for pieces that are overtaken, and gifts a turn further ahead | [supply-at-the-limit.md](supply-at-the-limit.md) |
| Dealing began at the parent's seal | It begins at the grandparent's, and rows are written ahead | [dealing-ahead.md](dealing-ahead.md) |
| A region's 24 validators sent 18 copies to its followers | They wait for a slice to spread | [seeding.md](seeding.md) |
| The Go client began 128 MiB at a time, which is 40 MB/s. Followers left their near gateways in an outage, and turns were too large after it | A wider line, a pardon, and turns of one second | [after-an-outage.md](after-an-outage.md) |
| The order of bulk on a full uplink | Lowest height first, for no gain over real TCP | [sharing-the-uplink.md](sharing-the-uplink.md) |

## The answers

[The questions](where-the-time-goes.md#the-questions-on-capacity) were put to 255 VMs with four cores each, three followers to a VM, twice. A validator's link was capped at 1 Gbit/s, and a followers' VM at three, so only its own pacer held a follower to one.
All else was as above. The hosts withheld 5 to 8% of the median VM's processor time, and up to 58% of the worst. **Each row is one run** of a job of `bench/machines`. Small posts have the p99 of the worst 10 s, and the others the longest wait.

| Build, seed | Job | Saved, MB/s | Small | Batch | Payload | A validator sends | The median follower commits |
|---|---|---|---|---|---|---|---|
| `e22d41e2`, 1 | `r5at60`, 35 s | 50.6 | 1.50 | 5.04 | 12.2, growing | 1.68 | 0.585 |
| `3c812218`, 1 | `r5at60`, 45 s | 57.0 | 1.76 | 8 unsaved | 8.13, growing | 1.37 | 0.894 |
| **`d5860500`, 2** | **`r5at60`, 180 s** | **59.8** | **1.61** | **4.67** | **5.75** | **1.32** | 0.649 |
| `3c812218`, 1 | `r5at75`, 35 s | 59.3 | 1.72 | 4.17 | 19 unsaved | 1.49 | 1.178 |
| `d5860500`, 2 | `r5at75`, 40 s, with blocks of 80 MiB | 63.0 | 1.65 | 4.39 | 15.9, growing | 1.38 | 0.982 |
| | H3 | | 1.5 | 3 | 5 | 1.4 | |
| `3c812218`, 1 | `a1`, 30 s | 30.4 | 1.13 | 1.47 | 2.43 | 1.24 | 0.352 |
| `e22d41e2`, 2 | `a1`, 30 s | 30.5 | 0.99 | 1.29 | 1.72 | 1.50 | 0.362 |
| `d5860500`, 2 | `a1`, 30 s | 31.0 | 1.00 | 1.24 | 1.70 | 1.24 | 0.357 |
| `d5860500`, 2 | `a3dead`, the 10 s after | | 2.11 | 2.72 | 3.37 | 1.26 | 0.569 |
| | While they stay dead | | 2.39 | 3.43 | 3.92 | | |
| `3c812218`, 1 | `h5`, from 35 s after the heal | | 1.28 | 2.47 | 11.8 | 1.42 | 0.611 |
| `d5860500`, 2 | The same | | 1.01 | 1.92 | 3.32 | 1.34 | 0.487 |

- **The chain carries 60 MB/s for three minutes, and misses H3 narrowly.** All 115,920 posts were saved, with no lost round. Over the whole run the p99s were 1.32 s for small posts and 2.81 for batches. Over their limits were 268 of 108,162 small posts, 32 of 6,941 batches and 2 of 817 payloads.
  Part of the gain is the flag: with it the old build saved 50.6, where `f9313310` had carried about 45 on fewer machines.
- **An outage's backlog is gone about 35 s after the heal.** Payloads that were due in each 5 s from the heal on waited 22.0, 18.5, 16.2, 13.5, 10.3, 7.6, 4.4, 1.8, 1.5 and 1.1 s in the mean, against 1.3 when healthy. The first 30 s carried 54 MB/s. The report still calls H5 missed, since it holds the time after to H1, which healthy runs miss too.
- **Healthy waits are as they were.** A dead third is no better: its small posts had 1.92 s in an earlier run, on other machines.
- A validator took at most 1,196 MB, and a follower 662.
- **The benchmark failed four runs for receipts that it could not check,** each on one VM whose followers were still behind at the end. In the three runs of `d5860500` those were 87 posts, and the proposers' traces have 82 of them at the heights of their receipts. The other five came after the traces had been collected, and were read back. No run had a wrong answer.

`0e7ce3a5` and the fix of [12907](bugs/empty-blocks-passed-over-an-outages-small-posts.md) came later. [With those](where-the-time-goes.md#the-answers-on-load) the backlog takes 40 s.

### Where the time goes now

`d5860500` at 60 MB/s. A height takes 0.43 s and holds 26 MB. At half the load it takes 0.37 s. The link would allow 114 MB/s, which is 1.9 times as much.

| Before its seal, the proposer | `e22d41e2`: median | `d5860500`: median | 90% |
|---|---|---|---|
| Has its first blob | 1.095 | 1.494 | 1.769 |
| Deals its first blob | 0.393 | 0.735 | 0.959 |
| Its parent is sealed | 0.500 | 0.408 | 0.567 |
| Has committed the parent | 0.041 | 0.049 | 0.153 |

| From the seal, at the median height | Half | 90% | The last | Half, at the p99 height | The same at `e22d41e2` |
|---|---|---|---|---|---|
| Validators have the header | 0.079 | 0.129 | 0.189 | 0.111 | 0.108 |
| They have the rows, and prevote | 0.162 | 0.204 | 0.335 | 0.292 | 0.778 |
| They precommit | 0.253 | 0.285 | 0.372 | 0.379 | 0.860 |
| They have committed | 0.348 | 0.382 | 24.8 | 0.477 | 0.948 |
| Followers have committed | 0.649 | 1.069 | 24.0 | 1.009 | 0.963 |

| | Cores at work | Threads that wait for one | The protocol's goroutine | Sending, of 1 Gbit/s | Machine busy | Disk | Stolen |
|---|---|---|---|---|---|---|---|
| The first 90% of the validators | 0.89 | 0.84 | 26% | 64% | 51% | 7% | 6% |
| The last 10% | 1.03 | 1.59 | 44% | 56% | 53% | 12% | 22% |
| The first 90% of the followers | 0.44 | 2.22 | 37% | 50% | 72% | 22% | 8% |
| The last 10% | 0.41 | 2.22 | 34% | 15% | 65% | 22% | 19% |

A block's votes now take as long at 60 MB/s as at 30. The last followers were on a VM that lost 48% of its time, and fell 30 s behind. One validator was 25 s behind for most of the run, on a VM that lost 26% and was the slowest in the next job too. It received just the chain's rate, and why it gained nothing is not traced.

### On one machine

`e22d41e2` and `3e68f08f` in turn, three times, with both networks at once on 8 and 24 quiet cores.

| `barge bench --wan` with | | `e22d41e2` | `3e68f08f` |
|---|---|---|---|
| `--validators 16 --followers 16 --duration 36s --seed 7` (Tidewater, 132 posts) | Mean wait | 0.600, 0.599, 0.603 | 0.579, 0.584, 0.581 |
| | Longest | 1.29, 1.12, 1.39 | 1.20, 1.14, 1.13 |
| `--validators 20 --followers 20 --reads 1 --max-blobs 256 --saturate --duration 20s --retention 10m` (R1, target 60) | Blobs a second | 36.6, 26.7, 39.8 | 39.2, 40.8, 40.9 |
| | Longest gap | 4.2, 7.1, 5.3 | 1.6, 1.7, 1.4 |

Two of the supply's changes were also timed by themselves, in turn with their parents, over real TCP. That had 15 validators and 5 followers on 32 quiet cores, at a quarter of the links and blocks, with 15 MB/s offered for 16 s. **Neither gains beyond the noise alone,** where [all five together](supply-at-the-limit.md) go from 12 to 15 MB/s. [A later series](each-change-for-capacity.md) has each change.

| | Saved by the parent | By it | Payloads' mean at the parent | At it |
|---|---|---|---|---|
| `227b7486`: a queue is no withholding | 12.5, 11.8, 13.1 | 12.4, 10.7, 13.3 | 6.9, 5.1, 4.6 | 6.5, 8.1, 6.2 |
| `7c92149a`: no cascade of copies | 13.2, 13.2, 14.1 | 13.4, 13.4, 14.4 | 5.8, 4.1, 4.4 | 3.9, 5.0, 3.4 |

### Liars and faults

A model that had written none of it ran nine recorded runs of real processes with kills, pauses, cuts, wipes, outages and new charters, among up to 16 validators. It saw no loss or wrong answer. It found two faults of these changes, which are fixed: a follower behind an uploading follower stood still, and [12907](bugs/empty-blocks-passed-over-an-outages-small-posts.md). It tried no liars or power cuts.
A second model played liars, power cuts and signers among up to 22 validators, in five recorded runs of about 133,000 requests. It saw no loss or wrong answer, and three ways to pass a share over: bugs 13201, 13202 and 13207.

The adversary searched each of its seven goals for five minutes, among ten eager validators at `53f42f55`: 108,428 games. No finding cost an honest proposer its round, or took an honest message over its budget. The longest height took 7.6 s for `length`, and 11.1 s for `wait`. Replayed at `e22d41e2`, the findings for the other five goals give the same figures; those for `wait` and `turns` were replayed only without their posts, and do so too. Its blocks have six blobs, so it says nothing of dealing early. [dealing-ahead.md](dealing-ahead.md) has what a lying gateway gains.

### Fresh seeds

`06ea9051` played 10,000 seeds from 4,100,000, and 400 longer storms. **Three failed,** and all three fail at `e22d41e2` too: 272537172 is [12906](bugs/a-lone-validator-dated-a-block-ahead.md), 272538270 is 0.7% over the bound on work, and 272541986 is [12908](bugs/a-height-took-a-fourth-honest-round.md). Ten of 2,170 seeds with a past failed, nine of them by [12905](bugs/slow-links-outlast-the-calm-with-a-long-past.md). None lost data or forked.

## What stands in the way

| Target | The measurement | Cause, as far as it is known |
|---|---|---|
| H3's batches | Their mean is 1.66 s, against 0.74 at 30 MB/s. Of that, 1.17 s pass between the offer and the part | On a busy chain a batch is given to a turn three or four heights ahead. One that misses it waits as long again |
| H3's small posts | One window of 18 was over the limit, and 42 posts waited over 12 s | The slowest entered at followers that were 30 s behind, which is the whole retention of these runs |
| 75 MB/s | 64 MB/s in blocks of 35 MB, at 0.53 s a height. Validators send 715 Mbit/s, and the rows come 0.04 s later than at 60 | Validators' links still have room. The large rollup gets about 39 MB/s through its client's line and one follower, and followers' VMs are 74% busy, half of it with the emulated network. Which of these binds was not separated |
| R1 | 40 of 87 blobs a second | Among 20 validators each sends 1.9 bytes for each, 0.6 of it to followers, so its uplink ends at 46 |
| A dead third | The median validator commits 0.54 s after the seal | Each vote needs the slowest of the living. Nothing was changed |
| R3 | 15.1 ns a byte for a validator, and 7.4 for a follower, as before | The profile is flat |
