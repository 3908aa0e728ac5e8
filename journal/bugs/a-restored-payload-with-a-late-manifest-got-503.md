# A restored payload with a late manifest got 503

- **Bug:** 7032
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestARestoredPayloadIsServedHoweverLateItsManifestComes`

**How it showed.** After a rollback a payload was put again, and its pointer restored. If the manifest came over 256 blocks after the first piece, as when the order had kept that piece, a proxy said 503 for good. A node did so if over 1,000 blobs of the namespace lay between them.

**Cause.** Both looked for the manifest only in one page after the first piece.

**Fix.** They first look the manifest up by its own commitment. It names no block in any release that issues pointers which can be restored, so the same payload always has the same one.

**Cost.** One more lookup for a restored pointer whose payload has not been put again.
