# When a whole region returns

## The problem

[On 740 machines](../BENCHMARKS.md#two-thousand-nodes), a region that had been cut off or without power took 24 to 40 s to reach the tip, where a node with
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

Four changes, [as the protocol now has them](../docs/protocol.md#sync):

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
They now wait for a parent that sends four copies, about 5 s of its link, while the leaves' uplinks are idle. Siblings could exchange ranges, but they have no sessions with each other, and we did not build that.
What a follower does gain is the truth: it says at once that it is far behind, and refuses a post that its client can take elsewhere.

The run on 740 machines was not repeated.

## Left open

- If followers return and their validators never left, nothing spares the validators' links.
- An independent review found that a validator that stays far behind, and whose one child lies, gives nothing to followers that know no other node. They follow once it has caught up.
- After a heal, the region's held posts go ahead of newer ones from elsewhere, and a round or two may fail while they are spread over lossy links. Posts elsewhere waited up to 2 to 11 s, before and after.
