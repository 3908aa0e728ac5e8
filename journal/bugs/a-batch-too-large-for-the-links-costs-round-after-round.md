# A batch too large for the links costs round after round

- **Bug:** 12982
- **State:** partly fixed
- **Found by:** a model that tested the largest charters
- **Tests:** `TestABatchThatTheCharterAllowsIsSavedOrRefused`, `TestABatchThatNeedsAQuarterOfAMinuteIsSavedOrRefused`

**How it showed.** With `--block-bytes 512MiB`, 1 Gbit/s and four validators, two batches of that size were retried for 130 and 80 s. Each try cost rounds and stalls of 5 to 10 s. The test has 8 MiB on links that are 64 times slower.

**Cause.** A batch cannot be cut to the capacity. Validators waited 4.5 s at most for a block's shards, since a chain's links are taken to carry a full block in an interval. The next round's proposer does not have the batch, so its shards were sent in vain.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Wait for as long as the size needs at 100 Mbit/s or 1 Gbit/s | A lying proposer could hold each of its rounds for that long, by a shard every 250 ms |
| Refuse a batch of over four proved turns | The proof is only a lower bound. A new chain on fast links would refuse batches that it saves today |

**Fix.** While shards keep coming, a validator now waits for as long as they would take to leave its own link twice, up to four times the old limit. It knows that speed from its setting and its measurements. The test's batch was then saved under 30 of 30 timings, in the one that we traced at its first try and in 7.6 s. Under three of ten timings, one to four later rounds were lost as well.

**Cost.** None where a link carries a full block in a second. Elsewhere a lying proposer that names such a block can hold its round for up to 18 s in place of 4.5, as an honest client's batch can. That also holds on a fast link that is set to 100 Mbit/s and has not been measured yet.

**What is left.** A batch whose shards need over 18 s is still never saved. A longer wait would have clients sent away as in a stall. A final refusal needs proof that no gateway will commit the batch, and so the end of its signature. Keep `block_bytes` to what the links carry in a few intervals.
