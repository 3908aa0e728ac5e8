# Bulk waits inside the node

## The problem

Only sync was paced. Shards went into the sockets at once, so a vote waited in the link's one queue behind them, and with large blocks the queue overflowed.
A model gave pacing 0.03 s of Tidewater's mean wait, and a backlog's block 0.33 s in place of 0.41. A draft that reused sync's pacer measured about the same.

That draft had a flaw. It paced everything by `p2p.uplink_mbit`, whose default is 100, so a node on a gigabit link with that default would carry a tenth of what it could.
Sync finds a false setting by seeing other traffic exceed it. Once all bulk is paced, nothing ever does.

## Finding the speed

| Option | Verdict |
|---|---|
| Demand a true setting | A wrong one would stop the chain at 10 MB/s |
| The kernel's round trips (`TCP_INFO`) | They show nothing through a proxy, and so nothing in the emulator |
| Lower the pace when peers report delay, as LEDBAT does | A busy core looks like a queue, and the pace would collapse to its floor. Reasoned, not built |
| Go faster when the backlog grows old | A saturated link always has an old backlog, and that is when votes need to pass. Reasoned |
| The best rate that a round trip proves | Delay only ever lowers it: 5 ms of noise in a burst of 20 costs a quarter of the link. Reasoned |
| **Time a burst between two marks, at the receivers** | Chosen. It needs no clocks in common and no base delay, and its noise has no bias |

The setting stays as a floor, so every error leads back to the old behaviour, and none to a slower node. Liars among the eight witnesses can therefore switch pacing off, and can do no more.
A shaper that lets bursts of 40 ms through does the same. A trial delays a vote by 40 ms at most, once in 10 s, and only while that much is waiting.

## Classes

The first draft chose between relaying and dealing only among sessions. Within one session they still went in order, so the next proposer's 16 rows held up its shards of the present height. Each outbox now has a queue for each class.
More lanes on the wire were rejected: a reader that waits for memory for one large frame, while it holds some for another, can block for good.

Two mistakes of ours showed in the first tests. A turn could run across the end of a frame, so a class never gave way. And the wait of an unused bucket overflowed to 292 years.

A frame is now encoded by the goroutine that writes it, into a pooled buffer, and a turn of up to 64 KiB is one system call.

## What it gains alone

Measured with emulated regions at 100 Mbit/s, on four shared cores, alternately, with the seeds 1 to 3.

| | Before | Paced |
|---|---|---|
| 13 validators, 48 blobs a block, saturated for 15 s: blobs a second | 28.5, 30.0, 30.2 | **30.0, 33.6, 33.4** |
| Seal to commit, s | 0.82, 0.86, 1.06 | 0.77, 0.79, 0.72 |
| Lost rounds | 2, 1, 0 | 0, 0, 0 |
| 20 validators and 5 followers, Tidewater, eager, 30 s: mean wait | 0.550, 0.538, 0.505 | 0.512, 0.557, 0.510 |
| The slowest of about 90 posts | 1.00, 0.87, 0.79 | 0.78, 0.86, 0.79 |
| A validator's CPU there, ms a block | 19.0, 17.7, 19.2 | 20.6, 19.1, 19.6 |

So it gains a tenth at saturation, and **the model's gain at Tidewater's load did not show**: the means are within the noise. It costs about 6% of the CPU there.
With a bare quorum and 1% loss it gains nothing, since the simulator's links were already paced: see [lost-packets.md](lost-packets.md).

Not measured: the gauge on real links, where slow start and the kernel's buffers blur a burst.
