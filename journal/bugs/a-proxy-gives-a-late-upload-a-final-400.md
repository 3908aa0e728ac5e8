# A proxy gives a late upload a final 400

- **Bug:** 4206
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestALateUploadMayBeTriedAgain`

**How it showed.** A put's body stalled for a minute. The proxy answered 400 `invalid`, which tells a client not to try again. A node answers 429 to the same request.

**Cause.** The proxy's `receive` takes every failed read for a malformed body. It lacks the node's `unlessLate`.

**Fix.** The proxy uses the node's `UnlessLate`.
