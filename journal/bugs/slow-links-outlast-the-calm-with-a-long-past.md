# On slow links a long past outlasts the calm

- **Bug:** 12905
- **State:** open
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestNodesOnSlowLinksFetchALongPastWithinTheCalm`

**How it shows.** Of 2,170 seeds with a past, from 12,000,000 on, nine ended with a node that was still behind or filling, over 100 s after the faults had healed. All nine have a past of 4,600 blocks. The nodes said that they were checking headers, or that no peer had delivered the next block. In one the chain needed such a validator, and stood still. No other promise was broken. The run stopped at its tenth failure.

**Cause.** It is not traced. The nine fail alike at `8f45c9ee`. These seeds had faster links until `66d235cd`, so earlier builds have not played them in this way. Seed 2550137886 is probably of the same kind.
