# Slow disks make a chain that commits answer 503

- **Bug:** 10909
- **State:** fixed
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestAPostWaitsForALoopThatIsNoSlowerThanUsual`, `TestOnlyFsyncsThatEndOnAChainAsSlowExcuseALateLoop`, `TestAChainThatCommitsOnSlowDisksSendsNoClientAway`, `TestANewReceiptWaitsForValidatorsThatAnswerSlowly`

**How it showed.** Every fsync of all four validators took 2 s, and a block came about every 20 s. In three runs 70 to 82 of 90 posts got 503, about 30 of them within 15 s after a block. A validator refused all of its posts, and a follower only after the allowed 20 s. With fsyncs of 1 s all were saved. With 1.5 s the validator refused 13 of 45.

**Cause.** Three limits assumed fast disks. A node sent its clients away when its loop was 3 s late, which two fsyncs in a row do. It gave a height 20 s. And a block that is over 7.5 s old when it arrives needs a quorum's word, for which the API waited 5 s.

**Fix.** The node times its fsyncs as they end, and a loop counts as late only from when the next slow one is due. That excuse ends if the chain is two blocks ahead. A validator gives a height the time of 16 of its own writes more, and signs that for its followers, as it does after a failed round. A post whose block came during the request waits for the word until its own 30 s are over, unless the node is syncing or cannot commit.

**Cost.** A disk that hangs just after a slow fsync is noticed later, by the time that this one took. Such a chain answers 504 to half of its posts, since two heights take over 30 s.

**Wrong guess.** That the measured slowness was enough. It is known only after the first slow pass of the loop, and 9 to 12 posts of 90 still got 503.

**Not covered.** The node does not see the fsyncs of a remote signer. Two signatures of 2 s in one pass still count as a loop that is stuck. With disks twice as slow again, followers [still answered 503](a-follower-cannot-learn-that-very-slow-validators-wait.md).
