# A validator with an empty disk banned a peer for voting with its new key

- **Bug:** 6422
- **State:** fixed
- **Found by:** the simulator, on seed 2684354606
- **Tests:** `TestAnEmptiedValidatorBansNobodyForAVoteOfACharterThatItHasLost`

**How it showed.** A validator lost its disk just after a rotation. A busy peer had not yet noticed the new session, and sent a vote on it before its standing. The validator checked that against the old key, and banned the peer.

**Cause.** Such early messages were excused only by a node that knew of a later charter.

**Fix.** A node that has committed nothing since its start also excuses a peer that has stated no charter, and votes 64 heights or more above its tip.

**Cost.** Until that first commit a Byzantine peer can avoid a ban in this way. Its messages are still dropped, and its budget holds.
