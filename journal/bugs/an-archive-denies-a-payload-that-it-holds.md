# An archive denies a payload that it holds

- **Bug:** 2403
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestAKeeperServesAPayloadWhosePiecesWerePostedAgainInBlocksThatItSkipped`

**How it showed.** An archive holds a payload, and is down for longer than the retention. Meanwhile the payload is posted again. If the archive then skips to a block between that copy's first piece and its manifest, it says 410 for good.

**Cause.** `findPayload` takes the newest manifest that is held, and `Pieces` the newest copy of each piece, held or not.

**Fix.** If the pieces of one copy are gone, a read by commitment goes through every copy of the manifest that the node holds, newest first, and serves the first that is whole.

**Cost.** A pointer names one copy, so it still gets 410 if the archive skipped that copy's pieces.
