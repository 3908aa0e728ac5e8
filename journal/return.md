# When a whole region returns

The first half is how the validators came to be spared. [The second](#sharing-the-work) is how the whole region came to share the work.

## The problem

[On 740 machines](past-runs.md#two-thousand-nodes), a region that had been cut off or without power took 24 to 40 s to reach the tip, where a node with
a live neighbour took 3 s. Its validators did not vote meanwhile, and its posts waited.

We rebuilt the case on about 30 one-core VMs: five regions, 1% loss on the long links, 3 full posts a second, and Singapore away for 40 s with all the followers.
That is about 16 MB for each node to fetch, under 2 s of a validator's link. Each node's height and traffic were sampled while it came back.

**Every returning validator sent 12 MB a second, all that its link had, for 14 s.** Each block that it fetched was at once asked for by all the followers that
had it as a standby. Its own fetching across the ocean fell to 1 or 2 MB a second, probably because its requests and acknowledgements waited in the same queue.
The followers showed two more faults:

- **They got blocks twice.** A parent fed each synced block to its children, which were fetching it anyway.
- **They did not know that they were behind.** All their peers were too. So they took old blocks for live ones that came late, asked a second peer after 300 ms,
  and left honest upstreams for withholding. At one point 54 of 72 had no path to a validator.

## What we tried

Four changes, [as the protocol now has them](../docs/sync.md):

1. A validator that was far behind in the last 3 s gives old blocks to no follower but its child.
2. Old blocks are not fed.
3. A node that is behind adds the highest certificate that it knows to its sync replies.
4. A peer is not benched for lacking a height that it never claimed. Without this, the third change made a follower bench its own upstream, and cost about a second in the simulator.
   It also [broke the rebase](bugs.md#a-rebase-waited-for-the-nodes-own-child) until `e8c53e1`.

Seconds from the return until a node was live at the tip, to the nearest second or so. Every run is listed; old and new alternated on the same VMs.
Three of 19 validators return, with 36 followers at two to a VM. The posts are those that the region's clients held or retried through the outage.

| | Validators, median | Followers, median / slowest | The last post was saved after | Bytes that a follower received for each one committed |
|---|---|---|---|---|
| **Killed and restarted** | | | | |
| Before, `bff2607` | 9, 11, 11 | 10/14, 12/16, 12/14 | 14, 15, 12 | 1.50, 1.55, 1.56 |
| 1 and 2 | 6 | 13/17 | 16 | 1.31 |
| 2, 3 and 4 | 11 | 12/15 | 13 | 1.31 |
| All, but 1 only while far behind, `cd1c397` | 8, 10, 6 | 10/13, 14/16, 11/13 | 10, 14, 12 | 1.24, 1.26, 1.19 |
| **All**, `0b9aaa3` | 5, 6, 6 | 12/14, 9/11, 12/15 | 12, 10, 12 | 1.18, 1.11, 1.26 |
| **Cut off and healed** | | | | |
| Before | 9, 7, 8 | 10/14, 8/12, 9/14 | 16, 12, 11 | 1.63, 1.47, 1.61 |
| All, with 0.3 s in place of 3 | 5 | 7/10 | 11 | 1.18 |
| **All**, `0b9aaa3`, then twice `9522168` | 6, 5, 8 | 7/16, 7/10, 9/13 | 12, 8, 11 | 1.20, 1.28, 1.23 |
| **Killed, with 10 followers**, which is Tidewater's ratio | | | | |
| Before | 5, 6, 7 | 7/8, 7/8, 8/10 | 6, 7, 8 | 1.39, 1.47, 1.54 |
| **All**, `9522168` | 5, 5, 5 | 6/9, 9/10, 7/10 | 7, 10, 9 | 1.06, 1.01, 1.15 |

With 6 validators and 72 followers at six to a VM, one run each, the slowest validator took 17 s before, 7 s with the first change, and 8 s with the first two.
The slowest follower took 22, 25 and 19 s. We left that layout because the followers' VMs seemed to be short of processor.

## What we chose, and what it did not do

All four. Where followers are many, the validators are back in little over half the time, and that is the network's margin against the next failure.
The rule without a timer is simpler, but lost: a validator was swamped when it was eight blocks from the tip.

**Our guess was that the followers would gain most, and they gained next to nothing.** At Tidewater's ratio the slowest follower and the last post are even about a second later.
They now wait for a parent that sends four copies, about 5 s of its link, while the leaves' uplinks are idle. Siblings could exchange ranges, but they had no sessions with each other. [Now they do.](#sharing-the-work)
What a follower does gain is the truth: it says at once that it is far behind, and refuses a post that its client can take elsewhere.

The run on 740 machines was not repeated.

## Sharing the work

A region of 24 validators and 80 followers that is away for 90 s misses 35 MB, which is 3 s of a link. The aim is for its validators to vote after 6 s, and for all to be at the tip after 10 s.

`TestARegionReturns` (`f34efd0`) puts that in the simulator, on limited machines with 100 Mbit/s and 150 ms to everybody else. Its TCP is cubic alone. All but the last seven of the missed blocks are made up,
and only the returning region has followers in number. `-return-timeline` prints who lacks what twice a second, which is how the bottlenecks were found.

### The bottlenecks, in the order found

1. **Every validator fetched everything over the ocean,** 26 copies in all, two replies at a time on connections that had yet to speed up. With 1% loss that took 50 s, and 70 copies.
   Now the validators take the heights in turn and swap, which needs blocks to be [announced and served before they can be committed](../internal/protocol/catchup/catchup.go).
2. **Leaves sent nothing.** Followers now have [neighbours](followers.md#neighbours), and swap with them in the same way.
3. **Everybody asked for the same few blocks.** Our first version kept the old pipeline: the lowest twelve heights, from whoever had them. All then queued at the same few peers while the other uplinks
   were idle, timed out, and asked again. It was slower than before: 14.0 and 17.8 s, against 11.3 and 15.3 s, with 97 blocks missed. It was not committed. Now each peer is asked for one block, the lowest that it has.
4. **Followers took half of the validators' links.** We guessed that the swapping made the rule that spares those links needless, since followers would give back what they took. They gave back one copy for 32.
   Without the rule the times were 9.0 and 10.3 s, and with it 6.3 and 9.5 s, so it stays.
5. **A session began with a heartbeat and then the commit.** In between, a validator did not know that it was far behind, and asked abroad for the first two blocks. With the commit first, and a look
   a little beyond the newest certificate, the ocean was crossed 1.1 times instead of 1.3, and the validators took 5.7 s instead of 6.4.
6. **On VMs the waits were too short.** A one-core VM moves about 6 MB a second each way, so a reply among 23 took over the 2 s allowed, and was asked for again. The validators took 18.7 s, no better than before.
   Now the waits follow the mean time of recent replies, and they took 12.8 s.
7. **A refusal benched the validator** that spared its link, for 10 s or more. In shared work a prompt refusal now only makes the asker pause. This was found by reading, after one follower on the VMs trailed the rest by 5 s.
8. **A validator waited for its own slow request** while its whole region had the block. It now asks a partner too (`4d019b2`). With 1% loss that took the validators from 10.0 to 7.9 s.

### In the simulator

120 validators and 84 followers: `go test -tags long ./internal/lab/sim -run RegionReturns -return-others 96 -return-seed N`. Every run of these versions is listed.

| | Validators vote | All at the tip | Copies over the ocean | Longest wait of a post elsewhere |
|---|---|---|---|---|
| Before, `f34efd0` | 9.3 s | 14.4 s | 26 | 1.5 s |
| `5e5e8f3` | 5.7 s | **10.5 s** | 1.1 | 1.6 s |
| `4d019b2`, seeds 1 to 3 | 5.7, 5.7, 5.8 s | **10.6, 10.9, 10.5 s** | 1.1, 1.1, 1.2 | 1.5, 1.6, 1.6 s |
| A quarter of the region frozen, `5e5e8f3` | 7.5 s | 11.1 s | 1.1 | 1.5 s |
| 1% loss, before | 50.4 s | 50.5 s | 70 | 1.5 s |
| 1% loss, `5e5e8f3` | 10.0 s | 11.4 s | 2.8 | 1.8 s |
| 1% loss, `4d019b2`, seeds 1 and 2 | 7.9, 8.4 s | 10.7, 12.2 s | 1.8, 3.1 | 1.8, 1.8 s |

The last followers miss the 10 s by half a second or more. By default the test has 12 validators elsewhere, with the same power, which makes certificates cheaper. It then takes 5.7 and 9.4 s, and holds the system to 6 and 10.
The simulator never showed a heal slowing the other regions, before or after.

These did not help the last followers, and none was committed. The times are for all to be at the tip.

| | Result | Without it |
|---|---|---|
| Sparing a validator's link for 1 or 0.3 s after it has caught up, not 3 | 10.1, 10.1 s | 9.9 s |
| Asking a second idle peer for the next block | 9.8, 10.0 s, and 7% more bytes | 9.3, 9.9 s |
| Announcing every 50 ms | 9.3, 9.6 s | 9.3, 9.9 s |
| Five neighbours | 9.3, 9.5 s, and 12.7 s among 120 validators | 9.3, 9.9 s, and 10.6 s |
| A window of 18 MiB on followers too, among 120 validators | 10.8 s | 10.6 s |

A validator does need 18 MiB: with 12 the validators took 6.0 to 6.2 s, not 5.6 to 5.9.

### On VMs

`barge bench --cut tokyo --outage 90s`, one run each. Tokyo had 24 validators and 40 followers, each on a one-core VM of its own with 100 Mbit/s and MTU 1500. The other 96 validators and 8 followers shared 24 two-core VMs.
The new builds were drafts of `5e5e8f3`, with a window of 24 MiB and without the last two changes above.

| | Validators vote | All at the tip | The others' p99 above ideal | Peak memory, validator and follower |
|---|---|---|---|---|
| Before, `760f327` | 17.4 s | 21.8 s | 0.37 s | 143, 83 MB |
| Fixed waits | 18.7 s | 19.5 s | 0.03 s | 186, 74 MB |
| Waits that follow the replies | **12.8 s** | **19.7 s** | 0.70 s | 181, 67 MB |
| The same with 1% loss and cubic alone | 15.1 s | 20.0 s | 0.95 s | 167, 91 MB |

**On these machines the aim is missed, and the bottleneck is the validators' one core.** Reconnecting costs little: all 96 far sessions were back within a second. From then until it had caught up, the median validator's core was 98 to 100% busy,
and it sent 5 to 6 MB a second. Most of that work is the tunnel's, which pays for every byte in either direction. A validator must take in 35 MB and now send as much again, so it cannot vote before about 9 s, and followers get little until it does.
Sharing turns bytes over the ocean into bytes on a validator's uplink, and that pays less where the two directions share a processor.

Four followers on one such VM need 140 MB between them, which is 11 s of its link and over 20 s of its core. One run had that layout, with all 520 nodes on 220 one-core VMs at `9f2a6e2`.
The validators voted after **19.4 s**, and the median follower still lacked 21 blocks after 24 s, when the run ended. The one validator's VM that we looked at was 94% busy, a quarter of that with time taken by its host,
and the median validator's own process used an eighth of a core. Validators received about 1.4 copies of what they had missed, so some requests are probably still made twice. Peak memory was 142 and 64 MB.

## A block that everybody waits for

Once blocks went by rows, the validators of the lossy test voted after 9.1 s, where it allows 9. We did not find which change moved it. A log of every request showed one block stuck for 6.7 s on two lossy links, while the region's windows filled behind it.
When all were at last allowed to fetch it, the fastest of 20 copies took 0.5 s. Then 21 validators asked its first holder at once, and the last was served after 1.9 s.

| Simulated, 24 validators, 1% loss | Until they vote | Until all are at the tip | Copies over the ocean |
|---|---|---|---|
| Before | 9.1 s | 10.5 s | 3.8 |
| After 200 ms in line for its one missing block, a validator asks another partner, three at most | 8.8 s | 10.8 s | 3.8 |
| A sixth of the region has the second turn at the next block to commit | 8.0 s | 9.6 s | 3.5 |
| **Both** | **7.9 s** | 9.5 s | 3.4 |
| Both, with seed 2 | 9.2 s | 11.2 s | 3.7 |

So the test's own seed has its margin back, but **another seed misses the limit**. That seed was not run without these rules, and once took 8.4 s. Without loss nothing changed: 5.4 s.

## Left open

- If followers return and their validators never left, nothing spares the validators' links.
- An independent review found that a validator that stays far behind, and whose one child lies, gives nothing to followers that know no other node. They follow once it has caught up.
- After a heal, the region's held posts go ahead of newer ones from elsewhere, and a round or two may fail while they are spread over lossy links. Posts elsewhere waited up to 2 to 11 s, before and after.
- A validator's memory on the VMs passed 150 MB with the larger window, and is only just below it with the smaller. Replies are paced by `p2p.uplink_mbit`, so on a machine that is slower than its setting they also wait in memory.
- Blocks of over 1.25 MiB on average are not shared, and neither are those under 160 KiB.
- Validators that announce blocks and then send each just before it is overdue can slow their region. Only frozen ones were measured.
