# A node that lacks its signer's order cannot start

- **Bug:** 2105
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestANodeThatLacksItsSignersOrderGoesOnMute`

**How it showed.** After a signed order, a node with a remote signer is restored from an older backup. Every start ends with "has run under order 1, and now lacks it". If the signer is restarted, the same node gets the order from its peers, and votes.

**Cause.** `Remote.Open` returns that as a fatal error, before any peer has been heard.

**Fix.** The node goes on as a reader, and its status names the order. It votes once a peer has passed that on.

**Cost.** None.
