# Liars used up the wait of a recovery, and the chain forked

- **Bug:** 2
- **State:** partly fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestLiarsCannotMakeARecoveryReleaseALockThatHonestPeersOffer`, `TestARecoveryWhileEveryHonestHolderIsSilentHelpsNoLiarToFork`
- **Known issue:** If the operator runs `barge recover` while every honest validator that holds the lock or the later blocks is silent, the recovered validator counts as faulty, and beside f liars the chain can fork. No fix is possible: see `journal/recovery.md`.

**How it showed.** After `barge recover` a validator released its lock, although seven honest validators had shown it the polka and had the blob. Another block was committed, and the liars then showed the commit of the first.

**Cause.** It asked one holder at a time for the blob, and took whoever was heard last. Six liars filled the 2 s, and no honest holder was ever asked.

**Fix.** Every validator that has shown the polka is asked at once for the first blob that is missing, and the 2 s begin again with each such request. So a lock is released only after each of them has been asked, and has had its time.

**Cost.** Up to one copy of a blob from each holder, in a recovery only. Each liar can put a release off by 2 s for each blob of the block, once.
