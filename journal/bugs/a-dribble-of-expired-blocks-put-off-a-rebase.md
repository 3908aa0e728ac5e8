# A dribble of expired blocks put off a rebase for ever

- **Bug:** 30
- **State:** fixed
- **Found by:** an independent review of storage and catching up
- **Tests:** `TestAPeerThatDribblesExpiredBlocksDoesNotPutOffAFastForward`, `TestTheWaitForSuchAPeerDoesNotBeginAgainWithBlocksThatHaveExpired`

**How it showed.** A node that was behind the window followed one faulty peer at a block a second, and stayed as far behind as it began.

**Cause.** Each block began the wait of 3 s before a rebase anew, whatever the rate.

**Fix.** Blocks that have left the node's own window no longer put the jump off, however fast they come. The test that asserted the old rule now asserts this one.

**Cost.** A node skips expired blocks that a very slow archive could have given it. An archive skips no more than before, and a node with `storage.keep` fetches them afterwards.
