# A confirmed record was not served after a kill

- **Bug:** 10408
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestARecordThatAPostHasSavedIsServedWithEveryNodeDead`

**How it showed.** A proxy's nodes were followers with slow disks, which give early receipts. After a kill of all, the proxy served its 8 frames, and none of the 8 records that it had confirmed between them.

**Cause.** A post whose block has not come saves that itself, outside the progress. The search for a record ended at the progress.

**Fix.** The archive remembers the heights that posts have saved above the progress, and a start finds them in the store. The search reads those too.

**Wrong guesses.** The plain way is to raise `through` to the post's height. A proxy would then report a gap, and begin to fill it, whenever a node lags.
