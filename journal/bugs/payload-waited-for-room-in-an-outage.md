# In an outage, a payload that waited for room got its 503 late

- **Bug:** 87
- **State:** fixed
- **Found by:** an independent test with rollups' load
- **Tests:** `TestAPayloadWaitsForNoRoomInAStall`, `TestAPayloadsRetryIsNotRefusedForItsOwnPieces`

**How it showed.** A frame waited 21 to 27 s while the node's status said that it could not commit.

**Cause.** The token's share refused each batch with 429, which was repeated for 30 s. Only the last refusal was turned into the 503.

**Fix.** Each batch's refusal is. The same tester read that a retry could then get 429, because its committed pieces counted against the share beside those still in the queue. They no longer count.

**Cost.** One more look at the index for each blob of a token holder. Not measured.
