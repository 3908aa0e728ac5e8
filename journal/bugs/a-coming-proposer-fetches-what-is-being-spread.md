# A coming proposer fetches blobs that are just being spread

- **Bug:** 6421
- **State:** open
- **Found by:** the simulator's bound on work, on seed 8009037
- **Tests:** `TestFetchingWhatIsBeingSpreadStaysWithinTheBoundOnWork`

**How it shows.** In the first round of a chain of four, a validator asked for two offered blobs, and their shards completed them 8 ms later. The answers came all the same, as stripes and as pieces. With about four copies, it had received 2.4% more than the bound allows.

**Cause.** A request cannot be taken back. The bound had also not yet counted those blobs as named: a part names only a row, and the seal was still to come.

**A draft.** The next proposer waits for a full block's rows, seal or decision before it fetches. That passes a direct test and the seed. Its cost in throughput is not measured. It was left out, since the simulator's long tests had not finished with it.
