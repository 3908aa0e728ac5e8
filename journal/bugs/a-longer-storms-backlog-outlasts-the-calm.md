# A longer storm's backlog outlasts the calm

- **Bug:** 13453
- **State:** open
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestTheBacklogOfALongerStormEndsWithinTheCalm`

**How it shows.** In 2 of 400 longer storms, those of seeds 273637429 and 273637817, a batch was unanswered 108 and 118 s after the storm. Both have lying validators, and a retention of 3 or 5 s. The second fails alike at `53f42f55`, and the first does not.

**Cause.** It is traced only so far. In the last half minute nearly every block had five or six of its six blobs, and in the first run queues were still full. So the chain was at its capacity, and the backlog longer than the calm. We have not counted whether the storms posted more than the calm can commit, or blocks were spent on repeats that the short window let in.

**Why it stays.** No fix has been tried. Nothing is lost, and earlier runs that look the same are in [simulator.md](../simulator.md).
