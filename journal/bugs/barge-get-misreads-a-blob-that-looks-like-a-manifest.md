# `barge get` misreads a blob that looks like a manifest

- **Bug:** 3103
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestGetDoesNotTakeAPlainBlobForAManifest`

**How it shows.** A manifest is saved to a file, and posted as a plain blob of 163 bytes. `barge get` prints 300,000 other bytes, and exits with 0. With one byte changed, the saved blob is "not found".

**Cause.** The command goes by the content, and not by the block's mark.

**Suggested fix, untried.** Print the blob unless it is a true manifest. If the commitment names both, ask for `--blob` or `--payload`.
