# An old record was never found in a distant bucket

- **Bug:** 10405
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnOldRecordIsFoundInADistantStore`

**How it showed.** With 12,000 blocks in a bucket that took 200 ms, ten reads of record 1 got 503, with no fault and no gap.

**Cause.** The whole bisection ran in one attempt of 3.75 s, and nothing but eight segments was kept for the next.

**Fix.** Searches remember the numbers in the blocks that they have read, for up to 4,096 blocks of one era. Each begins between the nearest two.

**Cost.** The first read of an old record can still get 503 once or a few times.
