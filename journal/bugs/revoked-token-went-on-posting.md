# A node went on signing a payload's pieces after its token was revoked

- **Bug:** 86
- **State:** fixed
- **Found by:** an independent test with rollups' load
- **Tests:** `TestAPayloadStopsWhenItsTokenIsRevoked`

**How it showed.** The node signed new batches for 22 s after the revocation, and answered 200.

**Cause.** The token was checked before and after the upload, and never again.

**Fix.** It is checked before each batch. The answer is 503 if a piece has left.

**Cost.** One more check of the token for each batch. Not measured.
