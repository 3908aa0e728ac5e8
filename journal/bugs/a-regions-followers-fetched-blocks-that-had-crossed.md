# A returning region's followers fetched blocks that had crossed already

- **Bug:** 12801
- **State:** fixed
- **Found by:** `TestARegionReturns`, in its smaller form, once another change had altered its course
- **Tests:** `TestARegionReturns`

**How it showed.** Each block crossed the ocean 1.51 times, where 1.5 are allowed.

**Cause.** A validator withholds blocks from followers while it catches up, which took 4.7 s. A follower waited 3 s for a block, and then asked another region. So all twenty fetched the same few blocks from afar, just before their validators would have sent them.

**A wrong guess.** We first thought that the validators had caught up by then, and still counted as having declined. A rule for that changed next to nothing.

**Fix.** A follower allows a third wait for a block that a validator of its region has, and has declined to send.

| Six seeds | Crossings of each block | Seconds until all are at the tip |
|---|---|---|
| At `f9313310` | 1.07 to 1.36 | 7.4 to 8.8 |
| After the fixes of restores and receipts | 1.22 to 1.51 | 8.1 to 8.7 |
| **With this fix** | 1.07 to 1.16 | 8.2 to 8.7 |

Why the second row is worse than the first is not traced.

**Cost.** A validator that claims a block and withholds it can hold its followers back for 4.5 s in place of 3, if no other node nearby has that block.
