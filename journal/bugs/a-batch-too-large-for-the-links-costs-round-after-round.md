# A batch too large for the links costs round after round

- **Bug:** 12982
- **State:** open
- **Found by:** a model that tested the largest charters
- **Tests:** `TestABatchThatTheCharterAllowsIsSavedOrRefused`

**How it showed.** With `--block-bytes 512MiB`, 1 Gbit/s and four validators, two batches of that size were retried for 130 and 80 s. Each try cost rounds and stalls of 5 to 10 s. The test has 8 MiB on links that are 64 times slower.

**Cause.** A batch cannot be cut to the capacity. Validators wait 4.5 s at most for a block's shards, since a chain's links are taken to carry a full block in an interval. The next round's proposer does not have the batch, so its shards were sent in vain.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Wait for as long as the size needs at 100 Mbit/s or 1 Gbit/s | A lying proposer could hold each of its rounds for that long, by a shard every 250 ms |
| Refuse a batch of over four proved turns | The proof is only a lower bound. A new chain on fast links would refuse batches that it saves today |

**What a fix needs.** A wait that goes on only while shards come at a least rate, or a final refusal once a batch has lost two rounds. Until then, keep `block_bytes` to what the links carry in an interval.
