# The seconds after a failure

2027-01-10

## The problem

Small posts may wait 1.5 s in the 10 s after a proposer, a region or a third of the validators fail. At a quarter of Harbor they waited 2 to 3 s, and once 5.9.

`BenchmarkFailover` plays that in the simulator, with 15 validators and 5 followers, and prints each height's course with `-failover-heights`. A healthy height takes 0.37 s. These made one take 1.5 to 2.9 s:

| Seen | Took | Cause |
|---|---|---|
| A frozen proposer's round | 0.7 to 1.0 s | It keeps its sessions, and its turns for six heights. Validators waited for its open, for each other's opens, and 2Δ more, though it had been silent for seconds |
| The next round's seal | 0.25 s | It waited for the bytes of old batches. After two dead proposers it had not been offered them in time |
| That round's rows | 0.5 to 1.1 s | The block had all that had piled up, none of it dealt ahead, at 1.8 copies, over connections that had gone idle |
| The heights in flight | 0.4 to 0.8 s more | Thin rows counted on the failed relays. Validators asked the spared ones only 5Δ later, since the next height's shards kept their links busy |

## What was built

- **The next height's proposer sends heartbeats,** as the present one does. Its round is then given up as soon as a quorum has missed them. Both hold only while heights are quick.
- **A validator that has been silent for two heights counts as gone,** like one without a session. That shortens later rounds too.
- **The block after a lost round is small, and is sealed with its first post.** The next height deals the large posts during its votes. Not so in a backlog, or on chains whose blocks are not sealed at once.
- **Offers and pieces pass over proposers that are away.**
- **Relays stand in for those that they do not hear,** unasked, also for rows under way.

## What each gains

The small posts' p99 in seconds, over the 5 s after the fault: the mean of seeds 1 to 4, and the worst. A run has about 400 small posts, so that is nearly their longest wait. All is simulated.

| | A coming proposer freezes | A region freezes | Four of 15 are killed |
|---|---|---|---|
| `3de2cba6` | 1.86; 1.97 | 2.07; 3.21 | 2.04; 3.01 |
| Only heartbeats | **1.35** | 2.02 | 2.37 |
| Only gone after two heights | 1.86 | **1.55** | 2.04 |
| Only the small block | 1.70 | 1.93 | 1.81 |
| Only passing over | 1.86 | 2.06 | 2.06 |
| Only standing in | 1.90 | 1.97 | **1.46** |
| All, as drafts | 1.24; 1.39 | 1.48; 1.67 | 1.40; 1.75 |
| **All, as built** | **1.11; 1.18** | **1.33; 1.63** | **1.40; 1.61** |
| That: batches; payloads | 1.60; 2.79 | 1.84; 2.24 | 1.90; 2.23 |
| Before: batches; payloads | 1.77; 4.13 | 2.05; 3.65 | 2.67; 3.31 |

Any change reshuffles a run, so differences under 0.3 s are noise. Passing over gains small posts nothing by itself. It took the payloads after a region's failure from 3.65 to 3.17 s.
The single rules are drafts, and the drafts' first figure lacks the second rule. The row as built also has other changes that landed meanwhile.

## Over real TCP

`barge bench suite proposer -- --validators=10 --followers=5 --warmup=5s` freezes a proposer twice. The builds ran in turn with seeds 1 to 3, on 16 cores that other work kept full: four to five times as many threads waited as ran. These are the small posts' longest waits after each freeze.

| | | Rounds lost |
|---|---|---|
| `9a3eb980` | 1.17, 2.34; 1.27, 1.17; 1.11, 1.39 | 3 |
| `126d8b7e` | 1.39, 1.56; 1.37, 1.28; 1.09, 1.57 | 5 |

**So no gain is shown here,** and two freezes of six miss the limit, against one. The benchmark freezes a proposer that has mostly sealed already, and many freezes cost no round. A region and a third were not played, and the whole quarter did not fit the machine.

## Wrong guesses

- **That full outboxes, or timeouts that follow the disk, had made it worse than at `b8d36700`.** No traced height shows either. What varies is whether the frozen validator has a turn in the next six heights: the same build gave 1.0 to 2.5 s in ten runs. Three runs of each build cannot tell that from a regression. The 5.9 s was not reproduced in the simulator.
- **That pausing a simulated node freezes it.** Its outboxes go on sending.
- **That heartbeats belong with the round's other waits.** Those end at the decision. A liar that dealt a large block to just enough validators left the next proposer pulling it in silence, and the adversary cost it its round in eight games of eleven.
- **That heartbeats cost nothing.** With 60 simulated nodes on one core they took the chain from 41 blocks in 43 rounds to 23 in 52. Ending them at a slowness of 2 gave 38 in 56, since that estimate needs several heights. Going by the last height alone, and sending none before one has been timed, gave 38 in 39.
- **That relays which vote late should count as absent too.** With a tenth of the validators on slow disks, three seeds gave a mean and p99 of 0.81 and 1.30 s with that rule, and 0.86 and 1.22 without.

## What is left

- Each failed proposer still costs one hop and 50 ms, at up to six heights. Two such heights in a row, or three rounds in one, miss the 1.5 s.
- **Full links gained nothing.** `TestSaturatedLinksCarryFewCopies -full 16 -full-dying 5` had longest gaps of 4.6, 2.7 and 3.6 s before, and 3.6, 4.2 and 5.1 after, at 16 blobs a second either way. The target is 2.5 s. In the run that was read, the long gaps were blocks that took 3 to 4 s to deal. The draft below gave 4.1, 3.5 and 4.7.
- With 39 of 120 dead on separate machines, the median validator prevoted 0.18 s after the seal, as when all were up. But a bare quorum waits for its slowest member three times a height, and that was nearly always one of four machines, of which the worst had 63% of its processor stolen. Heights took 0.7 s. That run was before these changes, which do nothing for it.

## Two questions beside it

**Why are waits not normal 20 s after the `backlog` scenario's heal?** It is the product, and not the scoring. One run each on that crowded machine, the second with less of a crowd:

| Blocks of up to | First full block after the heal | Then | p99 from 20 s after the heal: small; payloads |
|---|---|---|---|
| 64 MiB, as the suite has them | 12 s, with four lost rounds | 26 to 35 MB, about 7 MB/s | 14.9; 33 s |
| 16 MiB | 3 s | 9.5 MB, about 10 MB/s | 2.0; 17 s |

- The suite keeps Harbor's blocks on links of a quarter of the speed, and a chain with such blocks assumes gigabit links. The capacity did not fall for seven blocks. Heights go in pairs, a slow and a quick one, and it falls only after three late ones in a row. [A draft](unlanded/capacity-by-pairs.patch) judges two heights together. In one pair of runs the small posts' p99 was 8.4 s without it and 5.6 with it. That is too little to go by, and it gives liars more of a hold on the capacity, so it was left out. [A turn is now kept to a proved rate](after-an-outage.md#turns-were-too-large) instead.
- A second pair of runs failed. Without the draft, the benchmark ran out of threads, since each dial into a namespace takes one. With it, the record lacked a fifth of the posts, and all 719 that it had from 20 s after the heal were unsaved. Other work took over the machine during that run, and it was not traced.
- To be done in 20 s the chain must carry 14.4 MB/s, which is half of a link. That is [the rate on full links](full-links.md), which is missed too. So smaller blocks alone will not meet the target.

**Does a larger initial window help?** Not that we could measure. The same 15 nodes ran `healthy` for 16 s, in turn, with seeds 1 to 3. The small posts' mean and p99:

| | |
|---|---|
| Linux's defaults | 0.69, 0.72, 0.67; 1.06, 1.25, 0.97 |
| `initcwnd 32 initrwnd 64` | 0.65, 0.71, 0.79; 1.04, 1.06, 1.30 |
| `tcp_slow_start_after_idle=0` | 0.66, 0.71, 0.72; 0.94, 1.18, 1.09 |

The crowd's noise is larger than the 0.02 s that the simulator had promised, and among ten validators few connections go cold. So the guide advises neither. Try both among 120.
The simulator had also promised a gain if votes passed bulk on the uplink. It then lacked [the pacer](pacing.md), which already does that.
