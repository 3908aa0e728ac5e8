# Readers starve after a slow bucket has hung

- **Bug:** 7504
- **State:** open
- **Found by:** a model that tested the proxy's fixes, with real processes
- **Tests:** `TestReadersWhoKeepAskingAreServedOnceASlowBucketNoLongerHangs`

**How it shows.** The nodes are down, and eight readers keep asking for frames of 1 MiB from a bucket behind 400 kB/s. The bucket hangs once for 6 s. No frame is served in the next minute, and over 20 are without the hang. It is what remains of bug 6762: `a5ce67a8` fails even before the hang.

**Suspected cause.** While nothing arrives, the time in the line counts against a read. After a hang the readers are in step, so pieces are admitted with too little time left, or give up in the line. One such piece fails its frame, and all its pieces are asked for again.

**Failed attempt.** `inflow.enter` gave each admitted read a full `attemptTimeout`. The test still served no frame in three runs of three, and reads still gave up in the line. So the short deadline is not the whole cause. Nothing else was tried.
