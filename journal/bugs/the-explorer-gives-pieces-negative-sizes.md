# The explorer gives pieces negative sizes

- **Bug:** 3120
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestNarrowPiecesAreShownWithTheirSizes`

**How it showed.** A Nitro batch is stored with a scope, so its pieces have 96 KiB. The payload's page says "128 KiB" for the first, and "-310719 B" for the last.

**Cause.** `payloadPage` works out the sizes as if all pieces but the last were full blobs.

**Fix.** It prints each piece's own `size`.
