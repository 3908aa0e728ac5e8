# A dead cold disk was `ok`, and its node ready

- **Bug:** 10201
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestADeadColdDiskIsNoticedWithoutAReadOrAMove`, `TestAMissingColdFileCountsAsSilentUntilItsLossIsOnRecord`

**How it showed.** One of two cold drives failed every request and stayed mounted. Its blobs got 503, while `/readyz` gave 200 in 40 of 40 looks. No release had the bug.

**Cause.** The chore only listed the folder and asked for its free room, which the kernel answers from memory. A failed read changed no state.

**Fix.** Each turn reads the folder's [stamp](../cold-folders.md#stamps) past the page cache, and so does `barge cold`. A read that the device fails marks the disk at once. A file that a read does not find makes the disk `unknown` until its loss is on record.

**Cost.** One read of a page for each folder and second, so a cold disk never spins down.
