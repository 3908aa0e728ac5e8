# After an outage

2027-01-10

## The problem

After an outage of T at 30 MB/s, waits are to be normal T + 5 s after the heal. For 30 s that takes 56 MB/s from the first second. Among 520 nodes the chain drained 39 MB/s, in blocks that were two thirds full.
At a quarter of Harbor, whose blocks may be as large but whose links are four times slower, the first blocks took 2 to 12 s and lost rounds.

`BenchmarkRecovery` plays that quarter in the simulator, and with `-capacity-heights` prints each block and each second's uploads. Its rates are scaled to the full size.

## Followers left their gateways

This was [bug 12980](bugs/after-an-outage-followers-left-their-near-gateways.md). With 15 validators, 5 followers and an outage of 15 s:

| Seeds 1 and 2 | MB/s in the 17 s after the heal | Longest payload, of those due 13 to 17 s after it |
|---|---|---|
| Before | 45.8, 53.7 | 8.8, 6.4 s |
| With the pardon | 57.8, 58.1 | 2.6, 1.9 s |

With the pardon the backlog is gone before those 17 s are over, so its rate is a lower bound.
