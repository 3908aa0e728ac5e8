# Followers pull slices

## The problem

Followers formed trees, and each pushed whole rows to its children. A slow or withholding follower held up its whole subtree, and a follower with two children could carry only half of its link's rate.
Crews, thirds, missing rows and trailing were each added to soften that, and only for large blocks, so a block reached a follower in six ways. [lighter-followers.md](lighter-followers.md) and [late-trees.md](late-trees.md) have that history.

## The design

Package `swarm` has it. A gateway sends the stream and the commit, which name the rows. The rows come in slices of about 256 KiB, in the same way for every size of block.

- **Proof.** A slice is whole blobs. A row's first slice brings its table, which the row's reference proves, and the table proves each blob. So no header changes, and chains of every version use it. A Merkle path for each slice would not cover the posts, and the asker could not know which blobs to expect.
- **Seeding.** For each slice the region's validators have an order, by its hash. The first shows it at once, to the follower whose turn it is. The others wait for up to about 0.2 s, and show it only if fewer than two of their followers have it by then. Fixed shares would need every validator to be up and to have followers. The two proposers go last.
- **Pulling.** A neighbour gets one request at a time. A gateway may be far away and the only source, so it has a window, which grows while its answers do not queue. A window of the genesis's rate times the round trip put 1.3 s of slices behind one validator on full links.
- **Liars.** A false claim costs one slice one wait, and then the liar is asked for nothing until it answers. Only verified slices hold sync off. Claims can make validators think that a slice has spread, so a follower whose block stops coming says that it is starved, and is then shown everything.
- **A validator's load** is two copies at most. It also sends each follower whose upstream it is the stream and the commit, and reads its reports, at most 50 a second. Its 96 sessions bound that.
- **Neighbours** are drawn by the gateways from their own followers. A follower dials four, at most two by one gateway's word, and takes eight callers.

## What was measured

In the simulator, with `go test -v ./internal/lab/sim -run 'FollowersGet|HoldUpNoOther|NoHonestNeighbour'`. A region has three validators and ten followers, at a fifth of Harbor's load and links. The lag is that of the sound followers behind the region's first validator. Each row is one run.

| Case | p99 lag | Over two heights behind | Copies from the busiest validator | Copies that a follower gets |
|---|---|---|---|---|
| three beg | 10.066s | 14.302s | 1.97 | 0.71 |
| all claim | 3.152s | 4.79s | 1.80 | 1.08 |
| healthy | 128ms | 0s | 0.66 | 1.05 |
| after the pause | 178ms | 0s | 0.62 | 1.05 |
| after the spike | 278ms | 0s | 0.97 | 1.40 |
| slow slices | 484ms | 0s | 0.80 | 1.06 |
| withheld slices | 600ms | 0s | 1.53 | 1.03 |
| false hunger | 212ms | 0s | 0.76 | 1.03 |
| false claims | 494ms | 0s | 0.98 | 1.05 |
| false slices | 390ms | 0s | 1.63 | 1.04 |
| some are slow | 188ms | 0s | 0.69 | 1.05 |
| some are slow | 22ms | 0s | 0.57 | 1.01 |

Three of the ten are slow or lie, and in "all claim" and "three beg" nine do. The two slow rows have three and six validators. The spike's copies count its extra blobs as waste.

Over real TCP, at a quarter of Harbor: 15 validators and 50 followers on 16 cores and a RAM disk, with two suites side by side. These are the small posts' p99 in seconds, in three runs, of which the first lost processor time to the host.
Pulling was measured without early receipts, and before the last changes to the shares and the window. It took 4% more processor time.

| | Healthy | Slow links | Slow disks | Withholding |
|---|---|---|---|---|
| Pulling alone | 1.26, 1.20, 1.15 | 2.44, 1.27, 1.27 | 2.59, 2.54, 2.41 | 4.17, 1.22, 1.53 |
| Early receipts alone, on trees | 3.13, 1.00, 1.00 | 2.32, 1.27, 1.06 | 5.52, 1.04, 0.98 | 2.40, 1.14, 1.30 |

So at that size early receipts gain more, and the two have not been measured together.

**Not finished:** `TestAFollowerWithNoHonestNeighbourKeepsUp` and `TestLyingFollowersHoldUpNoOther` still miss their limits.

## What was tried

| Step | Effect |
|---|---|
| Fixed waits at the validators | The busiest sent 0.72 copies, the p99 lag was 132 ms, and followers got 1.04 copies |
| Waits that follow how soon followers confirm, and no second request while the downlink is full | 0.66 copies, 128 ms and 1.01 |
| The proposers seed last. A trace showed their slices taking 50 to 80 ms behind their shards | 0.62 copies, 80 ms and 1.02 |
| Each slice shown to two starved followers, in turns | Failed. Beside three liars that claimed to be starved, the honest one got 0.69 copies that way, since its three gateways drew independently. It was behind for 11.9 of 15 s |
| All starved followers are shown everything, and have equal shares of bytes | Behind for 0.9 s |
| The simulator began to run the real outboxes and pacer, a gateway got a window, and the proposers also served starved followers last | Behind for 14.3 s beside three that beg, and 7.1 s beside nine that claim. The three changes were not measured apart |
| Unused shares go to the others, half of the second copies may go to followers that are not starved, and nobody is sent a slice that it claims | 5.2 and 6.9 s |
| The first validator believes no claim, and the least window is three slices | The table above |

A wrong guess was that sync could carry a starved follower. With large blocks it gets only what a validator's uplink has left, which brought about a quarter of the load.

## Limits

A gateway cannot tell a starved follower from one that only says so. Three gateways have six copies to share, which should carry six such followers. In the simulator the honest one falls behind beside three that beg and six that claim, and the cause is not known. Liars that withhold from each other are starved too, so all ten may be competing. A higher limit would let liars raise the validators' load. Followers that have each other keep a copy of their own.

Validators and sync still fetch rows with their own code, in `blobs/pull.go` and `catchup/collect.go`.
