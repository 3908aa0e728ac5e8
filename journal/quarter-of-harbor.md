# A quarter of Harbor, before and after

How does the new code fare against `b8d36700` over real TCP, healthy and under faults? [real-tcp.md](real-tcp.md) says how the suite works.

At `1c6ca038`, slow followers no longer cost seconds, and a failure costs less. **No scenario met all its targets in any run, and a byte costs a fifth to a quarter more processor time.**

## Method

One VM with 32 cores (AMD EPYC) and 128 GiB ran nothing else. The homes were on a RAM disk, which was filled once and emptied beforehand. The network has 15 validators and 50 followers, at 7.5 MB/s on links of 250 Mbit/s. Two suites ran side by side on 16 cores each, always with the new commit's driver. Old and new took turns, old first, three times each, and no run was left out.

```sh
CGO_ENABLED=0 go build ./cmd/barge    # in the checkouts old and new
taskset -c 0-15  new/barge bench suite healthy follower-links proposer --binary BUILD/barge --out a &
taskset -c 16-31 new/barge bench suite follower-disks withholding dead-third --binary BUILD/barge --out b
```

The VM's host had other tenants. Of about 7,000 core-seconds in a turn, it withheld 100, 354 and 53 from the old build, and 321, 299 and 161 from the new one.

## `1c6ca038` against `b8d36700`

Times are in seconds, and each cell has the three runs in order. **Bold is a miss.** The limits are for small posts, batches and payloads in the worst 10 s, and then for reads. At this load 10 s hold under 1,000 posts, so the worst 10 s are given by their maximum, which is stricter than the target's p99. A window with too few posts has no p99, and a dash is a class without a post.

| Scenario | Limits | Build | Small: mean | p99 | Worst 10 s: small | batch | payload | Slowest class of reads |
|---|---|---|---|---|---|---|---|---|
| `healthy` | H1: 0.8, 1.3, 2; 0.3 | old | 0.80, 0.77, 0.77 | 1.30, 1.21, 1.25 | **1.43**, **1.38**, **1.62** | **1.59**, **1.43**, **1.52** | 1.67, **2.13**, 1.61 | **0.40**, **0.36**, **0.34** |
|  |  | new | 0.75, 0.69, 0.67 | 1.28, 1.06, 1.02 | **1.44**, **1.19**, **1.12** | **1.58**, **1.42**, 1.25 | 1.85, 1.66, 1.65 | 0.13, 0.11, 0.08 |
| `follower-links` | H2: 1, 1.5, 2.5; 1 | old | 1.06, 0.82, 0.79 | 5.76, 3.69, 2.37 | **10.01**, **6.84**, **4.68** | **4.99**, 1.45, **1.82** | **6.66**, 1.47, 1.55 | **4.21**, 0.93, 0.76 |
|  |  | new | 0.76, 0.82, 0.68 | 1.16, 1.44, 0.99 | **1.38**, **1.69**, **1.10** | 1.44, **1.95**, 1.17 | 1.98, **3.02**, 1.76 | 0.79, **1.62**, 0.62 |
| `follower-disks` | H2: 1, 1.5, 2.5; 1 | old | 0.96, 0.98, 0.93 | 6.88, 6.64, 6.55 | **8.72**, **7.68**, **7.85** | 1.43, **1.56**, 1.39 | 1.99, 2.47, 2.21 | 0.52, 0.52, 0.43 |
|  |  | new | 0.79, 0.73, 0.67 | 1.42, 1.21, 0.97 | **1.67**, **1.38**, **1.11** | **2.01**, **1.52**, 1.44 | **2.73**, 2.47, 1.45 | 1.00, 0.67, 0.50 |
| `withholding` | H2: 1, 1.5, 2.5; 1 | old | 0.77, 0.82, 1.16 | 1.30, 1.60, 3.35 | **1.52**, **2.22**, **3.89** | **1.64**, **1.81**, **4.39** | 1.94, 2.24, **2.75** | **1.06**, 0.72, **2.11** |
|  |  | new | 0.74, 0.84, 0.71 | 1.17, 1.41, 1.04 | **1.47**, **1.67**, **1.11** | **1.52**, **1.63**, **1.54** | **2.69**, 2.24, 1.97 | 0.23, 0.41, 0.31 |
| `proposer`, before | H1: 0.8, 1.3, 2; 0.3 | old | 0.85, 0.77, 0.76 |  | **1.63**, **1.25**, **1.42** | **1.54**, 1.19, 1.19 | 1.70, 1.55, **2.28** | **0.44**, **0.41**, **0.39** |
|  |  | new | 0.74, 0.67, 0.69 |  | **1.17**, **1.13**, **1.20** | 1.08, **1.41**, 1.23 | **2.17**, 1.59, 1.35 | 0.13, 0.10, 0.15 |
| `proposer`, freeze 1 | H3: 1.5, 3, 5; 1.5 | old | 0.78, 0.85, 0.79 |  | 1.38, **1.68**, 1.41 | 1.37, 1.64, 1.55 | 1.89, 2.87, 1.71 | 0.45, 0.47, 0.43 |
|  |  | new | 0.77, 0.69, 0.99 |  | 1.14, 1.19, **1.95** | 1.45, 1.52, 2.38 | 2.03, 1.43, 4.19 | 0.27, 0.28, 0.43 |
| `proposer`, after 1 | H2: 1, 1.5, 2.5; 1 | old | 0.88, 0.78, 0.77 |  | **1.43**, **1.29**, **2.12** | 1.47, 1.13, 1.31 | 1.45, 1.46, 1.51 | 0.43, 0.31, **1.56** |
|  |  | new | 0.73, 0.66, 0.81 |  | **1.16**, **1.02**, **1.28** | 1.28, 1.11, 1.36 | 1.54, 1.55, 1.62 | 0.19, 0.08, 0.12 |
| `proposer`, freeze 2 | H3: 1.5, 3, 5; 1.5 | old | 0.82, 0.85, 1.14 |  | **1.71**, **1.79**, **5.27** | 1.66, 1.66, **5.46** | 1.74, 2.71, 3.14 | 0.66, 1.45, **2.80** |
|  |  | new | 0.73, 0.73, 0.80 |  | 1.29, 1.21, 1.28 | 1.48, 1.43, 1.49 | 2.21, 1.65, 2.67 | 0.25, 0.59, 0.42 |
| `proposer`, after 2 | H2: 1, 1.5, 2.5; 1 | old | 0.99, 0.71, 0.94 |  | **1.39**, **1.17**, **1.37** | 1.28, 1.16, 0.92 | 1.40, 1.08, - | 0.40, 0.24, 0.29 |
|  |  | new | 0.82, 0.79, 0.71 |  | 0.95, **1.12**, 0.99 | -, 1.15, 0.98 | -, 1.23, 1.40 | 0.02, 0.06, 0.12 |
| `dead-third`, kill | H3: 1.5, 3, 5; 1.5 | old | 0.85, 1.21, 1.02 |  | **2.25**, **4.32**, **4.51** | 1.71, **4.19**, **3.63** | 2.87, **7.32**, 3.69 | 0.97, **2.29**, **2.10** |
|  |  | new | 0.88, 0.84, 0.91 |  | 1.32, 1.42, **1.63** | 1.76, 1.80, 2.29 | 3.63, 2.86, 4.30 | 0.43, 0.37, 0.38 |
| `dead-third`, after | H2: 1, 1.5, 2.5; 1 | old | 0.80, 0.88, 0.83 | 1.23, 1.44, 1.26 | **1.50**, **2.75**, **1.47** | **1.57**, **1.62**, **1.58** | 2.21, **3.21**, 2.20 | 0.44, 0.42, 0.44 |
|  |  | new | 0.81, 0.78, 0.84 | 1.16, 1.18, 1.24 | **1.37**, **1.34**, **1.36** | **1.59**, 1.49, **1.66** | **2.65**, **3.16**, **2.86** | 0.26, 0.18, 0.11 |

| Scenario | Build | CPU, ns a byte: validator | follower | Threads that ran | that waited for a core |
|---|---|---|---|---|---|
| `healthy` | old | 28.6, 27.2, 27.1 | 12.5, 11.3, 11.0 | 8.2, 7.4, 7.1 | 23.9, 27.2, 12.9 |
|  | new | 33.0, 32.5, 32.7 | 14.8, 14.4, 14.2 | 9.2, 8.9, 8.8 | 73.8, 58.0, 47.0 |
| `follower-links` | old | 29.9, 28.8, 29.6 | 12.1, 12.3, 12.6 | 7.7, 7.5, 7.3 | 16.5, 17.9, 15.7 |
|  | new | 32.2, 30.2, 33.1 | 15.3, 14.4, 15.2 | 9.4, 8.9, 9.3 | 73.5, 87.9, 49.5 |
| `follower-disks` | old | 29.8, 27.7, 27.1 | 13.1, 11.7, 11.3 | 8.0, 7.3, 7.3 | 21.5, 27.4, 13.4 |
|  | new | 32.0, 31.9, 33.8 | 14.7, 14.2, 14.5 | 9.4, 9.1, 8.9 | 75.1, 60.3, 43.9 |
| `withholding` | old | 27.1, 28.3, 28.6 | 11.1, 11.5, 11.4 | 7.3, 7.4, 7.4 | 14.0, 16.3, 16.1 |
|  | new | 33.3, 29.8, 32.3 | 15.0, 13.9, 14.2 | 9.2, 9.0, 9.2 | 73.0, 87.9, 51.6 |
| `proposer` | old | 27.8, 27.8, 26.9 | 11.5, 11.5, 11.2 | 7.4, 7.3, 7.1 | 15.2, 17.8, 13.1 |
|  | new | 32.4, 31.7, 31.6 | 15.1, 14.3, 14.9 | 9.0, 8.9, 9.2 | 68.5, 46.4, 78.0 |
| `dead-third` | old | 29.1, 29.5, 27.6 | 11.6, 11.7, 10.9 | 6.8, 6.9, 6.4 | 11.4, 14.1, 9.3 |
|  | new | 34.5, 33.1, 34.7 | 15.0, 14.6, 15.5 | 8.3, 8.1, 8.4 | 50.5, 36.0, 57.4 |

In all 36 runs every post was saved and read back, no answer was wrong, and no node exceeded its limit of memory. The healthy median misses its 0.5 s: it was **0.79, 0.76, 0.75** and is **0.73, 0.69, 0.67**.

- **Slow followers.** With slow links or disks, the small posts' p99 fell from 2.4 to 6.9 s to 1.0 to 1.4 s, which is about that of a healthy network. With withholding, the ranges overlap.
- **Healthy.** The mean fell by 0.05 to 0.10 s, and reads take a third as long or less. The ranges of the p99 overlap.
- **Failures.** When the proposer freezes or a third dies, the new build met H3 in two runs of three, and the old one in none.
- **Worse.** While a third stays dead, payloads miss H2 in every run, where the old build missed once. Healthy, a validator takes 20% more processor time and a follower 27% (medians), although R3 asks for 35% less. These runs do not say which change costs it.
- **The machine is part of these waits.** In every run more threads waited for a core than ran, and with the new build four to ten times as many. How much of the miss would remain with four cores for each validator was not measured here.

## Earlier: `5fd37a32` against `b8d36700`

These runs were of the same kind, in turn.

| Scenario | Figure, of small posts | Limit | `b8d36700` | `5fd37a32` |
|---|---|---|---|---|
| `healthy` | p99 | 0.8 | **1.37, 1.20, 1.13** | **1.18, 1.21, 1.30** |
| `follower-disks` | p99 | 1 | **5.58, 5.56, 6.41** | **2.10, 2.14, 2.09** |
| `proposer` | Worst wait | 1.5 | **1.58, 2.08, 2.63** | **5.93, 3.02, 3.72** |
| `backlog` | Is every post saved? | Yes | **Halted, three times** | Yes, three times |
| | p99 after the heal | 0.8 | | **16.5, 7.4, 10.7** |

So `5fd37a32` had made a frozen proposer dearer than before. The runs of `1c6ca038` no longer show that.

## More scenarios

The same method, with `b8d36700` in turn. The first five rows are of `af4118fa`, and the others of `3402827c`. Figures are the small posts' p99 in seconds, or their maximum where marked. The new code saved every post, and no run had a wrong answer.
In the old build's first turn of the later rows the host stole 823 core-seconds, against at most 74 in the others, so that run shows no gain.

| Scenario | Limit | `b8d36700` | New | New, the worst 10 s |
|---|---|---|---|---|
| `follower-cores` | 1 | 2.96, 1.32, 2.27 | 1.03, 1.07, 1.05 | **1.19, 1.26, 1.21** |
| `validator-disks` | 1 | 3.59, 4.30, 1.99 | 1.43, 1.30, 1.21 | **1.62, 1.44, 1.37** |
| `joining` | 1 | 1.32, 1.22, 1.23 | 1.06, 1.24, 1.05 | **1.16, 1.56, 1.24** |
| `region`, at the cut, maximum | 1.5 | 3.40, 2.65, 3.24 | | **1.54**, 1.34, 1.09 |
| `region`, afterwards | 1 | 1.87, 1.92, 1.74 | 1.36, 1.51, 1.58 | **1.48, 1.65, 1.85** |
| `light-loss` | 1 | 48.1, 9.68, 7.96 | 1.46, 1.48, 1.38 | **1.71, 1.74, 1.80** |
| `heavy-loss` | 2.5 | Unsaved, 43.3, 45.3 | 2.96, 3.14, 3.50 | **3.91, 3.46, 4.13** |
| `bursts`, twice the load | 1.5 | 8.70, 2.68, 2.05 | 2.70, 2.71, 1.74 | **2.74, 2.75, 1.75** |
| `bursts`, small posts | 1.5 | 5.77, 1.36, 1.29 | 1.36, 1.31, 1.11 | 1.37, 1.33, 1.12 |
| `bursts`, the spike, maximum | 1.5 | 3.90, 2.12, 2.44 | | **1.91, 2.18**, 1.24 |
| `backlog`, after the heal | 0.8 | No report, unsaved, unsaved | 4.38, 6.60, 6.51 | **4.47, 6.81, 6.68** |

- **Payloads in the double burst are slower than before:** 7.24, 7.65 and 6.63 s at worst, against 17.3, 4.89 and 3.19, and a limit of 5. Batches took 3.84, 5.25 and 2.63, against 13.1, 3.26 and 2.39. This is not traced.
- The cut-off region was at the tip after 22.0 and 24.6 s, and once not within the run. The limit is 20. After the backlog the followers were after 0.86, 0.76 and 26.7 s.
- With ordered streams the small posts' p99 was 0.99, 0.97 and 0.96, against 1.23, 1.00 and 1.03 with plain signed posts. Reading a batch back took 0.54 to 0.62 s, against 0.07 to 0.20.
- **One appender** among seven validators saved 31.9, 33.6, 35.8, 36.2, 28.2 and 34.9 MB/s, against a target of 50. The slowest of 60 takeovers took 1.77 s.
- A validator took 31 to 35 ns a byte against 27 to 30, and a follower 13 to 15 against 10.5 to 13. Four to thirteen times as many threads waited for a core as ran, so these waits are partly the machine's.
- The benchmark itself crashed in one run of `backlog`, in `wan.onOwnThread`. An earlier crash there was for lack of threads. It has no test yet.
