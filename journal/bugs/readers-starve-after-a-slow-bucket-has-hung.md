# Readers starve after a slow bucket has hung

- **Bug:** 7504
- **State:** fixed
- **Found by:** a model that tested the proxy's fixes, with real processes
- **Tests:** `TestReadersWhoKeepAskingAreServedOnceASlowBucketNoLongerHangs`

**How it showed.** The nodes are down, and eight readers keep asking for frames of 1 MiB from a bucket behind 400 kB/s. The bucket hangs once for 6 s. No frame is served in the next minute, and over 20 are without the hang. It is what remains of bug 6762: `a5ce67a8` fails even before the hang.

**Cause.** Each of the proxy's two windows let eight pieces be on their way whatever the link's speed. A hang puts some pieces in the second, so both stayed full. No piece then arrived in time, and nothing made a window smaller.

**Fix.** That least size falls by each read that times out, and for 30 s after one also by each that is slow. Other arrivals raise it again. The test serves 17 to 20 frames in the minute, of the 22 that the link carries (60 runs).

**Failed attempts.** A full `attemptTimeout` for each admitted read served no frame. A second window of one piece served 1 to 7. Shrinking on timeouts alone served fewer than 8 in 4 runs of 40.
Shrinking on every slow read served 16 to 19, but would take a distant store for a full link, and was dropped.

**Cost.** After a timeout, the first frames take a few round trips more. A store that takes over 1.5 s for every read is read with a small window for 30 s.
