# A slow signer took its node away from clients

- **Bug:** 12204
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignerIsRestedOnlyIfItsWaitsLeaveTheNodeBehind`, `TestARestEndsOnceTheSignerIsQuickOrNeeded`, `TestANodeGoesOnWithoutASlowSignerUntilTheChainStalls`, `TestAPingDelaysNoRequest`, `TestARefusalOutlastsItsSession`

**How it showed.** With replies 0.5 s late, 49 of 52 reads of fresh receipts got 503, and the node fell 36 blocks behind. No status named the signer. A dead signer cost no request.

**Cause.** The node's one loop waits for each call, a block takes several, and each also waited for a ping. Only a call of over 2 s made the node go on without the signer.

**Fix.** A request no longer waits for a ping's reply. A node that the chain leaves behind while it mostly waits [rests its signer](../slow-signers.md), and says so. With replies 0.25 s or 0.5 s late, all 132 reads and all posts were then served. A stalled node also names its signer's recent refusal, which the next session used to hide.

**Cost.** Clients suffer the first few seconds, and a few more at each new try. If the chain comes to need a rested signer, it stalls for two block intervals and 2 s before the node goes back to it. In one run the next two blocks took 18 s in all.
