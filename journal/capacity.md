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
