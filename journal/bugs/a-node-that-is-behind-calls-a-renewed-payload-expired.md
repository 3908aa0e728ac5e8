# A node that is behind calls a renewed payload expired

- **Bug:** 2407
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestANodeThatIsBehindDoesNotCallARenewedPayloadExpired`

**How it showed.** A node falls behind after a payload's first piece has expired, and before its manifest has. The payload is posted again elsewhere, under the same commitment. The node says 410 while the new receipt holds.

**Cause.** `findPayload` stops at any manifest inside the window, without confirming that the node is current, and then refuses for the pieces.

**Fix.** Before it calls a payload expired, the node confirms that it is current, and tries every copy of the manifest.

**Cost.** That refusal takes a round trip to the validators, and is a 503 at a node that is cut off.
