# An idle chain passed over a large batch until it timed out

- **Bug:** 700
- **State:** fixed
- **Found by:** a stress test of `b930fe78`
- **Tests:** `TestABatchIsSavedThoughItTravelsForLongerThanATurnLasts`

**How it showed.** With 31 validators on links of 100 Mbit/s and `--max-blobs 255`, four of nine payloads of 8 MiB got 504 after 27 or 28 empty blocks. Each was one batch.

**Cause.** A batch must arrive whole. It took over a second in stripes, a proposer waited 250 ms, and dropped what it had fetched when its turn ended.

**Fix.** A batch of over 1 MiB is sent whole, to one proposer, two heights ahead. That alone is not enough where heights are quick, so one that misses its turn goes to the likely proposer of a height further ahead, twice as far each time. Payloads are also cut into smaller posts.
In the simulator 8 MiB is saved in 3.5 to 6.9 s on such links, idle or busy, near or far.

The first fix took the time between blocks for zero until a second had come, and so chose a turn 256 heights ahead, behind which the origin's other batches waited. `TestSeedsOnAWideChain` found that. The estimate now begins at an interval, a turn that does not come near in time is given up, and other batches go the usual way meanwhile.

**Cost.** Each miss wastes one upload of the batch.
