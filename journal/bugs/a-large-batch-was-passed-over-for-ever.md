# An idle chain passed over a large batch until it timed out

- **Bug:** 700
- **State:** fixed
- **Found by:** a stress test of `b930fe78`
- **Tests:** `TestABatchIsSavedThoughItTravelsForLongerThanATurnLasts`

**How it showed.** With 31 validators on links of 100 Mbit/s and `--max-blobs 255`, four of nine payloads of 8 MiB got 504 after 27 or 28 empty blocks. Each was one batch.

**Cause.** A batch must arrive whole. It took over a second in stripes, a proposer waited 250 ms, and dropped what it had fetched when its turn ended.

**Fix.** A batch of over 1 MiB is sent whole, to one proposer, two heights ahead. That alone is not enough where heights are quick, so one that misses its turn goes to the likely proposer of a height further ahead, twice as far each time. Payloads are also cut into smaller posts.
In the simulator 8 MiB is saved in 3.3 to 6.0 s on such links, idle or busy, near or far.

**Cost.** Each miss wastes one upload of the batch.
