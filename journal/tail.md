# Where the slowest posts spend their time

2027-01-05. This is open work. [The record of past runs](past-runs.md#on-the-tidewater-network) has the runs, all of them single ones on 220 one-core VMs.
The bottlenecks are in the order found. [failover.md](failover.md) and [return.md](return.md) tell of a node and a region that are cut off.

## The healthy wait

`barge bench report` divides each wait into stages. These are the means, in seconds, of two runs with the same arrivals on the same VMs.

| | To a validator | To the proposer, and named | Until the seal | Prevotes | Precommits | Disk and follower | All |
|---|---|---|---|---|---|---|---|
| `d4fbc82`, where the origin spreads | 0.07 | 0.25 | 0.42 | 0.18 | 0.10 | 0.04 | 1.05 |
| `9f2a6e2`, where the proposer does | 0.07 | 0.38 | 0.27 | 0.31 | 0.08 | 0.06 | 1.18 |

A block is sealed about as soon after a post as before. **The loss is in the prevotes, which now wait for shards.** The origin's way spread a blob while it queued, and the proposer's cannot begin until the blob is named.
Most blocks do not feel that: seal to commit has the same median, 0.28 s. But a burst fills a block, which is then sealed at once, and its 1.4 MB of shards take these VMs 0.5 to 0.7 s. The slowest posts are in those blocks.

The limit is the VM's one core, which also carries its emulated network: it is full at about 50 Mbit/s, although it is only 45% busy over a whole second. The simulator, whose links cost no processor time, has a mean 0.34 s above ideal where the VMs have 0.52.

| Tried on `de689ef` | Mean above ideal | p99 | |
|---|---|---|---|
| As it is | 0.53 | 2.55 | |
| A block with room stays open for 0.25 s and not 0.75 | 0.53 | 2.40 | No difference that one run can show. See [sealing.md](sealing.md#most-of-the-interval) |
| A follower hands a post to its other standbys after 350 ms and not 100 | 0.49 | 2.20 | Perhaps a small gain, but every post whose first standby fails would pay for it. Not kept |

Our wrong guess was that the wait was lost in the queue, where the model and the simulator could find it. Both left out what a byte costs these machines.

## A flood

With 39 validators flooding, all 81 honest ones are needed for each vote, and 66 of them for each blob. Their VMs were about 70% busy, so the slowest of them set the pace: 0.71 blocks a second.
Builds from before [timeouts followed the last heights](timeouts.md) made 1.00 with 20 followers, and left more slots empty. We have not told apart the effect of those timeouts from that of the 400 followers.
One suspect is that a block waited for offered junk whose bytes never came, and that the wait then counted as slowness, which lengthened the next wait. Since `0626386` a block that holds a rollup's post waits for no junk. That has not run under a flood on VMs.

## A backlog

After a minute without a quorum, blocks came again in 1.5 s, but only 1.1 a second. At three new posts a second, 180 waiting ones then take about a minute.
A height took 0.95 s, of which 0.54 s came before the seal: the next proposer begins to fetch only when the block before its own is closed, and it was fetching up to four copies of each post, since late answers made it ask further origins.
`0626386` allows three such further requests in a backlog, where it allowed 36. A run with it drained no faster, so the copies were not the only limit.

## What to try next

- **Fewer bytes for each validator.** It now receives all 119 shards and needs 66. If it subscribed to about 72 relays and asked the others only when those fail, a full block would cost it 1.1 bytes for each and not 1.8.
  That bears on every figure above. The price is a round trip when a subscribed relay is mute, which liars could exploit.
- **Fetch a backlog one block further ahead,** so that a proposer has its bytes when its height begins.
- **Withdraw a follower's copies** to its other standbys once the post is named.
