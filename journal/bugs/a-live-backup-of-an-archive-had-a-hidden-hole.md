# A backup of a running proxy had a hole that nothing reported

- **Bug:** 2602
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAStartFindsWhatACopyOfARunningArchiveLacks`, `TestAStartReportsAHoleThatHasExpiredWithEveryNodeDead`, `TestDamageThatNobodyReadsIsRepairedInsideTheWindow`

**How it showed.** A proxy was started on a copy that `tar` had made while frames were put. It reported no gap, and after the window those 20 frames got 503.

**Cause.** A tool that goes by name copies `progress.json` last, so it was newer than the blobs. The proxy believed it.

**Fix.** The progress is a cache. At a start all that it claims is unchecked, and a worker reads and verifies each height, newest first. That needs no node, unless the archive's own headers cannot tell which branch was kept. The window is doubted again three times in each retention, which also finds damage that nobody reads.
Unchecked heights are reported apart from gaps. As gaps they would set off the guide's alert at every start. Checking only that objects exist was rejected, since an interrupted copy leaves short ones.

**Cost.** Each start, and each order, reads the whole archive once, eight blobs at a time. Each blob is read about three more times in its window. A bucket's owner pays for that traffic. A proxy that restarts more often than a check takes never reaches its oldest heights, and `unchecked` shows that. Damage outside the window is found only by a read or a start.
