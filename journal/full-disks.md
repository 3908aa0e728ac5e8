# Refusing posts before the disks fill

2027-01-08

## The problem

A full disk stops its node. All validators hold the same blobs on disks of much the same size, so they fill together, and then the chain halts. Nothing expires in a stall, so it stays halted until a quorum has larger disks.
That took unusual events while a window was at most a tenth too long. With [a pause of expiry that has no limit](clocks.md#a-pause-for-the-whole-lead) it takes one wrong clock at a launch.

## The options

| Rule | Why not |
|---|---|
| A node refuses its own clients when its disk is low | Clients post elsewhere, and it must store those blobs too |
| A proposer with a low disk proposes none | The others' turns fill it, and liars' turns fill everybody |
| Headers count the bytes that are held, up to a limit in the genesis | Deterministic, but it knows no real disk: not one that was sized for average traffic, nor one that has been enlarged, nor other files on it |
| A validator with a low disk prevotes nil for every block with blobs | Safe, but with a third low most rounds would fail, nobody could tell a client why, and one low validator of four would leave no slack |
| **Validators tell each other, and posts stop when those with room that are heard are no quorum** | Built |

The first four were weighed on paper. In the last, each validator judges by itself. It then refuses posts, leaves them out of its blocks, and rejects a fresh block that has any.
So a lying proposer gets nothing in once a third of the power is low, and a false claim of a low disk does no more than its maker's silence would. Fewer low validators go on voting and storing, and stop when they are full, as before.
Each that stops leaves the quorum less slack, so posts stop before the chain does. A follower believes its sources only if all of them say so, and meanwhile replaces one standby after another, in case all are liars. Its own disk stops nothing but itself.

One low disk stops posts only while f other validators are down. The quorum then needs that validator, so more posts would fill its disk within the hour and halt the chain, reads that need a quorum included. A liar could halt it then by silence.

It needs no field in the header, and no regular message: a validator sends the others one heartbeat when its disk changes. Views differ for the time of that message, which can fail a round.

## The reserve

64 full blocks for what is under way, and two days of empty blocks at 4 KiB and a certificate each, since certificates are held for the window too. That is 2.1 GB with 120 validators and 0.8 GB with four.
A fixed share of the disk was rejected: a hundredth of a laptop's terabyte would refuse a devnet's posts with 10 GB free. A small disk reserves a tenth of itself at most. The disk is measured once a second.

## What is left

Empty blocks still take room. During a pause, a chain whose operators do nothing halts after those two days at the earliest.
