# Liars used up the wait of a recovery, and the chain forked

- **Bug:** 2
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestLiarsCannotMakeARecoveryReleaseALockThatHonestPeersOffer`, `TestARecoveryWhileEveryHonestHolderIsSilentHelpsNoLiarToFork`, `TestARecoveryAsksAtOnceAndWaitsForAllThatAreNotNamedAsLost`

**How it showed.** After `barge recover` a validator released its lock, although seven honest validators had shown it the polka and had the blob. Another block was committed, and the liars then showed the commit of the first.

**Cause.** It asked one holder at a time for the blob, and took whoever was heard last. Six liars filled the 2 s, and no honest holder was ever asked.

**Fix.** Every validator that has shown the polka is asked at once for the first blob that is missing, and the 2 s begin again with each such request. So a lock is released only after each of them has been asked, and has had its time.

**Cost.** Up to one copy of a blob from each holder, in a recovery only. Each liar can put a release off by 2 s for each blob of the block, once.

**What was left, and its fix.** A recovery still went on 2 s after a quorum had answered, so beside f liars it forked the chain if every honest holder was silent. It now [waits for everybody](../signing-copies.md#barge-recover) whom the operator has not named as lost. To name the holder is in the [fault model](../../docs/promises.md#the-fault-model).

**An attempt to break the fix,** by a model that did not write it, found nothing in [1,800 random storms of restores](../unlanded/runs.md). They recover at random moments, also beside a liar. But their blocks have no blobs, and they also pass if a recovery waits only for a quorum, so they say less of this fix than its own tests do.
