# The followers of a region stopped while its validators were behind

- **Bug:** 85
- **State:** fixed
- **Found by:** an independent review of the core under ordinary faults
- **Tests:** `TestAFollowerLeavesARegionWhoseValidatorsAreBehind`, `TestANodeOffersNoPlaceToAFollowerThatIsFarAheadOfIt`, `TestANodeKnowsWhenItGainsTooLittleOnTheChain`

**How it showed.** Twelve validators of one region lost their disks, or their links to the others. Its follower gave up its far sessions for them, and got no block although it could reach a quorum.

**Cause.** A follower that was stuck swapped one standby in 5 s and forgave it after 30 s, so it never got past nine near contacts. And a validator offered to feed it, however far behind it was.

**Fix.** A follower that is stuck, or gains too little on the chain, keeps a standby in another region. A node offers no place to a follower that is more than eight heights ahead of it.

**Cost.** After any stall a follower has one far standby for five minutes, which also gets its posts. Not measured.
