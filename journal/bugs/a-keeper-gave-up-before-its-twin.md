# A keeper said 410 while its twin was still searching

- **Bug:** 215
- **State:** fixed
- **Found by:** a tester who attacked the filling in of older blocks
- **Tests:** `TestAKeeperDeniesNothingThatItsTwinStillSeeks`, `TestASearchLastsAsLongAsThatOfAnyTwinAndNoLonger`, `TestAKeeperThatHasNotJumpedYetCountsAsSearching`, `TestAValidatorThatWasFarBehindLeavesOldBlocksToTheTree`

**How it showed.** Two keepers had missed a block. A third had it, was down, and was a contact of the first only. The first said 503 and the second 410, in 3 runs of 3.

**Cause.** A peer's answer that it lacks a block does not say that it is still searching.

**Fix.** It now does, and a keeper says 503 while any contact says so. A keeper that has yet to jump counts as searching too. And a validator that declines a request to spare its link now says that it withholds blocks, where it had passed for one that lacks them.
Twins must not keep each other waiting for good. So a node leaves out what it has heard from the asker, and the answer counts the hops to the node that may have the block. In a ring of twins the count rises, and the word is dropped after eight hops.

**Cost.** A field in `SyncReply`, in protocol `/barge/3`. One node that is down now means 503, and not 410, at every keeper within eight hops, for blocks that no other has.
Three or more keepers that list each other and lack the same blocks needed about two minutes more to say 410, until [bug 403](keepers-kept-each-other-searching.md) was fixed. A node that is more than eight contacts away is not waited for.
