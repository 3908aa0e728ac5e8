# Followers pull slices

## The problem

Followers formed trees, and each pushed whole rows to its children. A slow or withholding follower held up its whole subtree, and a follower with two children could carry only half of its link's rate.
Crews, thirds, missing rows and trailing were each added to soften that, and only for large blocks, so a block reached a follower in six ways. [lighter-followers.md](lighter-followers.md) and [late-trees.md](late-trees.md) have that history.

## The design

Package `swarm` has it. A gateway sends the stream and the commit, which name the rows. The rows come in slices of about 256 KiB, in the same way for every size of block.

- **Proof.** A slice is whole blobs. A row's first slice brings its table, which the row's reference proves, and the table proves each blob. So no header changes, and chains of every version use it. A Merkle path for each slice would not cover the posts, and the asker could not know which blobs to expect.
- **Seeding.** For each slice the region's validators have an order, by its hash. The first shows it at once, to the follower whose turn it is. The others wait for up to about 0.2 s, and show it only if fewer than two of their followers have it by then. Fixed shares would need every validator to be up and to have followers. The two proposers go last. [seeding.md](seeding.md) has the turns of a large region, and later changes to what follows.
- **Pulling.** A neighbour gets one request at a time, or four while the follower lags and its downlink has room. A gateway may be far away and the only source, so it has a window, which grows while its answers do not queue. A window of the genesis's rate times the round trip put 1.3 s of slices behind one validator on full links.
- **Liars.** A false claim costs one slice one wait, and then the liar is asked for nothing until it answers. Only verified slices hold sync off. Claims can make validators think that a slice has spread, so a follower whose block stops coming says that it is starved, and is then shown everything.
- **A validator's load** is two copies at most, and beyond those only uplink that would be idle. It also sends each follower whose upstream it is the stream and the commit, and reads its reports, at most 50 a second. Its 96 sessions bound that.
- **Neighbours** are drawn by the gateways from their own followers. A follower dials four, at most two by one gateway's word, and takes eight callers.

## What was measured

In the simulator, with `go test -v ./internal/lab/sim -run 'FollowersGetOne|HoldUpNoOther|Follower.*KeepsUp'`. A region has three validators and ten followers, at a fifth of Harbor's load and links. The lag is that of the sound followers behind the region's first validator. Each row is one run.

| Case | p99 lag | Over two heights behind | Copies from the busiest validator | Copies that a follower gets |
|---|---|---|---|---|
| Healthy | 98 ms | 0 | 0.65 | 1.02 |
| Three have slow links | 122 ms | 0 | 0.99 | 1.02 |
| The same, with six validators | 34 ms | 0 | 0.52 | 1.01 |
| Three send slices late | 324 ms | 0 | 0.85 | 1.05 |
| Three withhold slices | 346 ms | 0 | 0.83 | 1.03 |
| Three beg | 126 ms | 0 | 0.79 | 1.02 |
| Three claim falsely | 272 ms | 0 | 0.84 | 1.02 |
| Three send false slices | 196 ms | 0 | 1.43 | 1.02 |
| Nine withhold, and claim falsely | 1.69 s | 0.90 s | 1.89 | 1.02 |
| Nine withhold, and three of them beg | 0.98 s | 0.35 s | 2.24 | 1.01 |
| Nine send slices late | 1.53 s | 1.60 s | 2.17 | 1.09 |
| Nine withhold and beg, at a quarter of the load | 458 ms | 0 | 2.90 | 1.01 |

To beg is to say falsely that one is starved. A validator's copies include sync and spare slices.

Over real TCP, at a quarter of Harbor: 15 validators and 50 followers on 16 cores and a RAM disk, with two suites side by side. These are the small posts' p99 in seconds, in three runs, of which the first lost processor time to the host.
Pulling was measured without early receipts, and before the last changes to the shares and the window. It took 4% more processor time.

| | Healthy | Slow links | Slow disks | Withholding |
|---|---|---|---|---|
| Pulling alone | 1.26, 1.20, 1.15 | 2.44, 1.27, 1.27 | 2.59, 2.54, 2.41 | 4.17, 1.22, 1.53 |
| Early receipts alone, on trees | 3.13, 1.00, 1.00 | 2.32, 1.27, 1.06 | 5.52, 1.04, 0.98 | 2.40, 1.14, 1.30 |

So at that size early receipts gain more. Among 120 validators and 400 followers on 255 machines at 30 MB/s, in one run each, the small posts' p99 was 4.07 s at `b8d36700`, 1.04 s with early receipts on trees, and 0.95 s with both.
Nine tenths of the followers committed 0.59 s after the seal on trees, and 0.38 s with pulling. But a follower took 8.6 ns of processor time a byte in place of 6.0, and those on machines that lost over half their time fell 5 to 8 s behind with their links half idle.
That run was before starved followers' requests waited, and the later steps of the next table.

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
| The first validator believes no claim, and the least window is three slices | Behind for 14.3 s beside three that beg, and 4.8 s beside nine that claim. Withheld slices gave a p99 lag of 586 ms |
| A starved follower's requests wait at the gateway, and are answered in turns. A follower is starved after two waits, and syncs after three | 0.66 s and none |
| A validator that has shown a slice shows it again until most of its followers have it. Two liars that different validators had tried used to pass for witnesses | With the last row, 328 ms for withheld slices |
| Four requests to a prompt neighbour while the follower lags | Tested only as a rule |
| A claim of a slice that is here or on its way, and a request that is answered at once, do not have the replica act | Not measured by itself |
| Starved for 0.25 s in place of 5, and twice as long each time that the neighbours have brought under a quarter | A trace had shown one late slice starving all seven sound followers. They then queued at the gateways, and lagged more the longer it lasted. The p99 with withheld slices fell from 904 to 356 ms, and with late ones from 934 to 324 |
| Quick answers weigh more in a follower's patience | The healthy p99 fell from 146 to 98 ms, together with the last row. No gain beside nine that send late |
| A follower that is behind with room on its downlink is starved too, since a trickle of true slices holds sync off | Beside nine that send late it was over two heights behind for 7.7 s if that begins at four heights, and 1.6 s if at three. A row must also have been awaited for two waits: without that, quick blocks starved healthy followers, and each of six validators sent 0.67 to 0.96 copies |
| A replaced gateway has 30 s to send the blocks that it owes, and a follower serves the commits that it holds above its tip | For the stall under shift 2 in [simulator-luck.md](simulator-luck.md) |

## A follower with no honest neighbour

**Why it fell behind.** The gateways gave each starved follower a share of bytes as slices came, and refused a request beyond it. A refusal was final for that slice and gateway, so the block went to sync.
The nine liars withheld from each other too, and so they were all syncing. Sync has only the spare uplink, of which the honest one got a tenth, and once it was eight heights behind it was shown nothing. In that run it got 0.19 copies as slices and 0.52 by sync.
A wrong guess had been that sync could carry it. Now nothing is refused for want of a share, so it seldom needs sync.

**Two rules of the design contradict each other.** One says that a validator's load does not grow with the followers, whatever they say. The other says that a follower with no honest neighbour keeps up.
Take ten followers that each tell the gateways that no neighbour delivers. In ten possible worlds, a different one is honest and the other nine withhold from everybody. The gateways hear the same in all ten, since the liars can copy whatever an honest follower would report.
To keep the honest one up in every world they must send ten copies, and with more liars more. No proof of uploads helps, since liars can deny any that they get, and vouch for each other.
In the test's region that is 60 MB/s, and its three validators have about 40 to spare. So no protocol passes with nine beggars at that load, unless it draws on other regions, which more beggars would exhaust too.

**The strictest rule that we found to hold:**

1. A gateway sends two copies at most in competition with its shards, whatever its followers say.
2. Its starved followers take turns at what seeding leaves of those, which is about one copy at least, and then at the uplink that nothing else wants. Any follower could always take that by sync.
3. So a follower with no honest neighbour keeps up whenever its gateways' links can carry a copy for each who begs. Honest followers that have found each other need only one copy between them, and each replaces its useless neighbours until they have.

| Weighed, and not built | Why not |
|---|---|
| Send every starved follower's slices at once, at the priority of sync | Sync waits until the queued bytes of that class have left, so beggars would keep validators from catching up |
| No starved followers, and only sync | A follower at the tip would share the uplink equally with all that fetch old blocks |
| More gateways for a starved follower | Liars would take more too, and fill the sessions |

## What is left

A profile of four followers among 13 nodes on one machine showed no hot spot: blobs are hashed off the loop, and the swarm's own work was about 6% of the time. What pulling adds seems to be the number of small messages. Gathering claims for a few milliseconds was not tried.

A follower whose fsyncs took 1.5 s had once stayed at one height for 25 s, on trees. In one run of 50 s over real TCP, among 4 validators and 5 followers at 1.2 MB/s, its longest gap was now 7.7 s. The old stall was never traced.

Validators and sync still fetch rows with their own code, in `blobs/pull.go` and `catchup/collect.go`.
