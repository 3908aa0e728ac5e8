# `barge get` misreads a blob that looks like a manifest

- **Bug:** 3103
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestGetDoesNotTakeAPlainBlobForAManifest`

**How it showed.** A manifest is saved to a file, and posted as a plain blob of 163 bytes. `barge get` prints 300,000 other bytes, and exits with 0. With one byte changed, the saved blob is "not found".

**Cause.** The command goes by the content, and not by the block's mark.

**Fix.** For bytes that look like a manifest, the command asks for their newest receipt. If that is a plain blob's, it prints the blob, or asks for `--blob` or `--payload` if a payload has that commitment too.

**Failed attempt.** Waiting for a verified receipt every time made a read in a stall take 4.3 s, where 3 s are promised. It is now verified only if a node claims a plain copy.

**Cost.** Without `--payload`, reading a payload waits for one more answer. Anybody who saves a manifest as a plain blob makes the command ask for the flag. Where a commitment names both and the payload is the newer, or no quorum can say which is, it means the payload.
