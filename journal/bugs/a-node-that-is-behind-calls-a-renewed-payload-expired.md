# A node that is behind calls a renewed payload expired

- **Bug:** 2407
- **State:** open
- **Found by:** a model that tested the store
- **Tests:** `TestANodeThatIsBehindDoesNotCallARenewedPayloadExpired`

**How it shows.** A node falls behind after a payload's first piece has expired, and before its manifest has. The payload is posted again elsewhere, under the same commitment. The node says 410 while the new receipt holds.

**Cause.** `findPayload` stops at any manifest inside the window, without confirming that the node is current, and then refuses for the pieces.

**Suggested fix, untried.** If a piece has expired, confirm, and look for the newest manifest.
