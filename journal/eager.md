# The eager pace: a wait shorter than a block

The figures are from before [the way of a post was replaced](way-of-a-post.md). The wait for bytes is now 250 ms, and origins are no longer distrusted.

## The problem

With the steady pace most of a sequencer's wait is for the tick, and for the ticks after it when a burst overflows a block. The eager pace
spends the same budget by the blob, so a proposer can seal at once. What is left is the network, and one queue: a post that just misses a
block waits for that height to be decided, about 0.3 s.

Our first run gave a median of 0.94 s where we aimed for 0.7, and we took it that the protocol was short of something. **That was a wrong guess.** The run had
1% loss on every long link, and a model without loss gave 0.58 s for the same rule. So did 40 VMs. With loss, the time from origin to
proposer grows by 0.1 to 0.2 s at either pace; we think that loss shrinks TCP's window below one shard, but have not shown it.

## When to seal

Half of all posts come in bursts, whose bytes reach the proposer about 25 ms apart. Sealing on the first leaves the rest for the next height.
A queue model, with the regions' distances and the measured costs, 60,000 posts:

| Seal | p50 | p90 | p99 | Blocks a second |
|---|---|---|---|---|
| On the first blob held | 0.575 s | 0.742 s | 0.865 s | 2.08 |
| Wait up to 50 ms for the bytes of any offer | 0.527 | 0.745 | 0.858 | 1.97 |
| Up to 100 ms | 0.517 | 0.671 | 0.846 | 1.90 |
| **Up to 200 ms** | 0.518 | 0.649 | 0.807 | 1.86 |
| Up to 150 ms, only for the same burst | 0.529 | 0.681 | 0.824 | 1.96 |
| Name blobs on their offer, without holding them | 0.518 | 0.696 | 0.816 | 2.05 |
| The same, and wait for the rest of a burst | 0.480 | 0.620 | 0.756 | 1.92 |

The last is the fastest, by 40 ms, but it lets any origin spoil a round, which is why [the steady pace](sealing.md) does not do it either.
We took the wait of 200 ms. It ends when the bytes are there, and never runs past the interval. An origin that offers and sends nothing can add it
to the blocks of the 1.5 s until it is distrusted.

On 40 one-core VMs (35 validators, 10 followers, seed 2, 220 posts, one run each, so the tails mean little):

| | p50 | p90 | Longest | Blocks a second |
|---|---|---|---|---|
| On the first blob, `dca01ea` | 0.580 s | 0.747 s | 0.994 s | 2.16 |
| Waiting for bytes, `05f4df1` | 0.546 s | 0.786 s | 1.000 s | 2.04 |

On the whole Tidewater network three runs gave medians of 0.56 to 0.61 s and p99s of 1.05 to 1.13 s ([figures and costs](past-runs.md#the-eager-pace)).
Of the mean 0.61 s, 0.27 are the votes, 0.24 the way to the proposer and the wait for the height before, and 0.09 the hops from and to the follower.
We did not run it there without the wait, or again with loss.

Steady stayed the default at first, because a rollup's readers may count on a block a second, and headers are kept for good.

## Eager becomes the default

The p99 of the wait is the number that matters, and no change of the protocol gains as much as this one of a default. At `b930fe78`, one run each, on one machine with emulated regions:

| | Steady | Eager |
|---|---|---|
| 40 validators, healthy: mean; p99 | 1.01; 2.59 s | 0.57; 0.99 s |
| 10 of 31 flood: p99 | 3.82 s | 1.33 s |
| 8 MiB on a rested chain | 11.5 to 12.0 s | 5.1 to 5.8 s |
| Blocks a second | 1.00 | 1.95 |

At one block a second the ideal queue alone has a p99 of about 2 s. The price is twice the headers and certificates, for the same blobs.
We kept the steady pace, although dropping it would delete the hold past the tick, the credit for full blocks and the gathering of batches: chains that exist have it in their genesis.

Every test that ran at the steady pace names it, most through the harness. The simulator's seeds, the hostile members and the black box already drew either pace, and `TestChaos` now runs its storm at both.
The tests of the README and of the package follow the default, since that is what they test.
