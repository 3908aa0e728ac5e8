# In an outage, a payload that waited for room got its 503 late

- **Bug:** 87
- **State:** fixed
- **Found by:** an independent test with rollups' load
- **Tests:** `TestAPayloadWaitsForNoRoomInAStall`

**How it showed.** A frame waited 21 to 27 s while the node's status said that it could not commit.

**Cause.** The token's share refused each batch with 429, which was repeated for 30 s. Only the last refusal was turned into the 503.

**Fix.** Each batch's refusal is.

**Cost.** None.
