# A benchmark with real TCP and gray faults

**The problem.** The emulator of `--wan` has no slow start, and a backlog that halts `b8d36700` over real TCP did not halt it there. The benchmark also had no slow nodes, lost packets only between regions, and let a long window hide ten bad seconds.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do packets get distance and loss? | A namespace with a TUN device for each node, and a router in the benchmark's process. It shares the emulator's regions, queues and partitions | netem, which the test machine's kernel lacks. Slow start in the emulator, which would be one more model to trust |
| What does a packet cost? | The kernel hands over up to 64 KiB at once. The router draws each segment's fate, and forwards the survivors in runs | A write for each segment, of which 65 nodes send over 300,000 a second |
| How do clients reach a node? | The load opens its sockets in the node's namespace. Other programs use a relay on loopback | The relay for all, which was built first. See below |
| A slow disk | A seccomp filter holds each fsync | A switch in the node, which an old binary lacks |
| A slow core | Stop and continue the process every 25 ms | A cgroup, which outlives a killed run |
| A follower that withholds | The router lets a sixtieth of the load through to each other follower | The flooder, which has no API for its own clients. The cost: this follower's small messages wait behind its blocks, so it is also a worse reader than a true withholder |
| How is an old release run? | Its own `init --hosts` writes the homes | This release's homes, whose genesis it refuses |
| The report's older limits, A1 to A5 | They stay, with H1 to H5 beside them | Replacing them would change the meaning of fields in `--json` |

## b8d36700

Each row is one run of `barge bench suite SCENARIO --binary OLD`, with the homes on a RAM disk. **All had eight cores of a virtual machine whose 32 were full with other work,** some of it at idle priority on the same eight. The figures are the small posts' waits in seconds, of about 2,250 posts in 30 s. Ten seconds have too few posts for a p99, so the worst is the maximum.

With `-- --validators 10 --followers 20`, the nodes took about 3 cores, and the load and the router 1.1:

| Scenario | Mean | p50 | p99 | Worst | Target | Batches' worst | Payloads' worst |
|---|---|---|---|---|---|---|---|
| `healthy` | 0.72 | 0.71 | 1.17 | 1.37 | 0.8 | 1.57 | 1.66 |
| `follower-links` | 0.85 | 0.74 | 2.55 | 9.60 | 1 | 8.60 | 1.62 |
| `follower-disks` | 0.96 | 0.81 | 6.87 | 8.10 | 1 | 7.80 | 1.97 |
| `withholding` | 0.93 | 0.80 | 3.69 | 5.98 | 1 | 5.75 | 1.80 |
| `follower-cores` | 0.75 | 0.73 | 1.46 | 2.01 | 1 | 1.74 | 1.63 |

The whole quarter, with 15 validators and 50 followers, did not fit those cores. Where it was measured, 36 to 43 threads were waiting for one on average. **These rows show the machine as much as the release,** and are no baseline:

| Scenario | Mean | p99 | Worst |
|---|---|---|---|
| `healthy`, three runs, the second of 20 s | 2.94; 1.22; 1.43 | 9.40; 2.26; 2.83 | 14.31; 2.48; 4.11 |
| `follower-links`, two runs | 4.05; 2.83 | 12.30; 9.56 | 14.82; 13.91 |
| `follower-disks` | 2.91 | 6.74 | 10.12 |
| `withholding` | 5.50 | 15.10 | 18.82 |

**The halt.** `backlog` cuts off the five followers of seven validators for 15 s, amid 300 small posts a second. In each of four runs, at most one of the roughly 4,600 posts that were due from 20 s after the heal was ever saved.

| Build | Posts never saved, of about 15,400 | Packets over 20 ms late |
|---|---|---|
| `b8d36700`, through the relay | 12,096; 6,028 | 3.8%; 4.0% |
| `b8d36700` | 12,539; 11,043 | 11.5%; 5.6% |
| `8b679c0e`, in which a full outbox ends no session | 0 | 0.7% |

In the two runs whose logs were read, validators dropped a peer for reading too slowly 41 and 42 times. The later build still misses H5: from 20 s after the heal, its small posts' p99 was 8.4 s.

The other scenarios have been played only on smaller networks, to see that they work.

## Wrong guesses

- **That the halt was proved by its first run.** Each waiting post held three of the benchmark's files, two of them in the relay, and the limit was 20,000. The benchmark's own failed calls could have passed for a halt. Without the relay it held at most 10,900, and the chain halted all the same. A run that lacks files now fails, and says so.
- **That the processor time of the whole run shows whether the machine kept up.** It said 4.1 of 8 cores, with the launch averaged in, while the two nodes that were looked at waited four to six times as long as they ran. The suite now gives both times, and warns.
- **That 30 s suffice for a change of validators.** It takes some 70 blocks, so that scenario has 50 s. On a machine that makes fewer, the run fails and says why.
