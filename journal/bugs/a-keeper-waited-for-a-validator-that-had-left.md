# A keeper waited for a validator that had left

- **Bug:** 1008
- **State:** fixed
- **Found by:** the black box
- **Tests:** `TestAKeeperWaitsForNoValidatorThatHasLeftButTakesItsBlocks`

**How it showed.** After a charter had removed a validator, nodes that keep more than the chain answered 503 in place of 410 for every block that they had skipped.

**Cause.** The leaver stayed a contact, and now looked like a follower that the operator had listed. The search ends only once each of those has said that it lacks the blocks.

**Fix.** A former validator that is no twin is probed on tours, as before it left. It is waited for only while it is connected.
