# When to seal, and when to give up on a proposer

A block with room now [stays open for longer](#most-of-the-interval). The shared queue that this entry assumes [has been replaced](way-of-a-post.md), and a proposer now waits up to 250 ms for bytes that it has asked for.

## Empty slots

With blobs moving fast, the slowest posts on 220 VMs all had the same story. A burst arrived just before a tick, its bytes
were still on the way, and the block left with empty slots. The burst then filled the next block and overflowed into the one
after. An empty slot is lost for good, and the p99 is made of such overflows.

| Option | Why, or why not |
|---|---|
| Name blobs in the stream before holding them | Gains the most, but any origin could then spoil any round, and a restarted proposer could not resend the bytes |
| Wait up to 200 ms for posts that were offered before the tick (`c75c079`) | Built. The median wait fell by 0.1 s; the p99 hardly moved |
| **Keep any block with room open past its tick; seal a full one on it** (`d7f2581`) | Chosen, and less code |

We had expected the last to trade the median for the tail. A queue model (150,000 Tidewater posts, with the measured delays and
0.31 s from seal to saved) showed that it costs the median nothing: if *every* block with room is sealed later by the same amount,
only the phase moves. What is left is that full blocks, which hold the slowest posts, leave earlier than the others.

| In the model, above ideal | p50 | p90 | p99 |
|---|---|---|---|
| Seal on the tick | 0.49 s | 0.49 s | 0.48 s |
| Wait up to 0.2 s for known offers | 0.43 s | 0.43 s | 0.43 s |
| Stay open for 0.2 s | 0.40 s | 0.37 s | 0.32 s |
| The same, unless a post has waited a whole interval | 0.42 s | 0.32 s | 0.33 s |
| Likewise for 0.3 s | 0.38 s | 0.24 s | 0.24 s |

We took a quarter of an interval, with the exception for old posts. The schedule does not move, so the rate is still exactly a block a
second, but two blocks can be 0.75 or 1.25 s apart. Going further would turn the steady pace into the eager one.

**Reading "above ideal" with this in mind.** The ideal chain seals exactly on the tick. Part of our margin to it comes from not
doing so, and on loopback our p99 can be *below* ideal. The gain is real for a sequencer, but it is a gain in queueing, not in
the network; seal to commit is the figure for the latter.

## Most of the interval

2027-01-05, `3571b65`. We had stopped at a quarter of an interval because a longer hold seemed to mean longer gaps, and a frozen proposer already costs nearly the 2.5 s that we allow.
The two limits can be set apart. A block with room now stays open until 0.75 s past its tick, but never more than 1.25 s after its parent. After a full block the chain so drifts back to the late phase in three steps.
[The model](models/sealing.py) has 100,000 posts, and charges a block for shards that leave with its seal.

| Above ideal | Mean | p50 | p99 |
|---|---|---|---|
| Seal on the tick | +0.43 s | +0.42 s | +0.41 s |
| Open for 0.25 s, unless a post is a second old | +0.34 s | +0.34 s | +0.23 s |
| Open for 0.25 s | +0.34 s | +0.32 s | +0.23 s |
| Open for 0.5 s, gaps up to 1.25 s | +0.28 s | +0.24 s | +0.03 s |
| **Open for 0.75 s, gaps up to 1.25 s** | +0.25 s | +0.21 s | -0.14 s |
| The same, unless a post is a second old | +0.26 s | +0.25 s | -0.09 s |
| Open for 2 s, gaps up to 1.25 s | +0.21 s | +0.17 s | -0.55 s |

The exception for old posts only raises the tail, so it is gone. The last row is better still, but it saves up whole blocks. With less than one interval, each second of the schedule has exactly one block, which is what the steady pace promises.
Two blocks can now be as little as a commit apart.

**Real machines did not show the gain.** On the Tidewater network, `de689ef` had a mean 0.53 s above ideal with either hold. The p99 was 2.55 s with 0.75 s, and 2.40 s with 0.25 s.
Those are single runs of 250 posts, and two runs of nearly the same build differed by 0.24 s in the p99.
The model lets a full block commit in 0.3 s, where these VMs take [0.5 to 0.7 s](tail.md#the-healthy-wait). The longer hold stays for now, on the word of the model and the simulator, and should go if three long runs show no gain.

Two things came with it.

- **A flood must not close a block early.** Junk would otherwise fill every block by its tick, and take this gain from the rollups. Where shares are reserved, a block that only posts beyond their shares would fill stays open too.
- **A slow clock must not keep one open.** The exception for old posts had hidden that: with three clocks in ten 0.7 s behind, the p90 rose past its test's limit. The longest gap is now also counted from the proposer's own commit, and the p90 there is 1.24 s.

## Bursts, and a far validator

Three validators in one region make up lost time at a few milliseconds a height. A fourth, 120 to 150 ms away, is then up to 13 heights behind
though it commits each block as soon as it can arrive. Its test allows three, and only a slower burst can give that.

Simulated, with blocks every 100 ms and clocks up to 500 ms apart; 24 seeds of 23 s, with about 10,200 posts:

| While a far validator is live | Seeds within 3 heights | Heights | Its sync requests | Post to saved: p50, p99 |
|---|---|---|---|---|
| No cap | 2 | 5,156 | 176 | 0.152, 0.738 s |
| 60 ms between any two seals (`4e82614`) | 24 | 4,574 | 0 | 0.133, 0.880 s |
| **At most three heights in 170 ms** | 24 | 4,934 | 122 | 0.138, 0.834 s |

The cap is not free: here it costs 4% of the heights and up to 0.1 s of the p99 (0.795 s after two later repairs of sync). We took the form that
costs less. It cannot act in a network of one region. Where a height takes over 85 ms, as with any quorum that spans an ocean, it can only
hold up a proposer that had itself been late and has just committed three heights at once.

## Dead proposers

Since 2027-01-05 these waits run from a quorum of opens, and the rule for a proposer that the quorum needs is part of that: see [progress.md](progress.md).

One dead validator in 120 would spoil 0.8% of heights, which is the p99. The defences, cheapest first:

1. **It gets no turn.** Headers record who was heard and who missed a round, and the order puts those last.
2. **No open, no wait.** A proposer opens its stream as soon as the last block is decided. If nothing comes in 400 ms the round
   is given up, and the next proposer can still seal on time.
3. **A closed socket is news** (`8069de7`). A crashed process closes its connections, so validators give up 200 ms later
   instead of waiting until the seal is overdue. One validator whose link breaks does so alone, which costs nothing unless the
   quorum needs exactly that one.
   With 39 validators killed at once, the three heights before the headers caught up still lost five rounds, 0.8 to 1.2 s each. So a
   proposer that has no session with us *and* was missing from the last votes gets only 50 ms.
4. **Lost time is made up.** The schedule may trail the clock by ten intervals.

**When giving up is useless** (`54887aa`). With exactly a quorum alive, one validator's nil prevote fails a round, and a run on noisy VMs lost seven that way in 210 s.
No later round can end without the proposer either, so a validator now waits a second longer for a live one that the quorum needs. In the simulator, pauses of up to 0.9 s
cost rounds before and none after. On 220 quieter VMs it showed nothing: neither build lost a round once the dead had lost their turns, and the p99 was 0.98 and 0.93 s above ideal.

A proposer that freezes after its open is the expensive case: nothing shows until its seal is 500 ms late.
