# An archive denies a payload that it holds

- **Bug:** 2403
- **State:** open
- **Found by:** a model that tested the store
- **Tests:** `TestAKeeperServesAPayloadWhosePiecesWerePostedAgainInBlocksThatItSkipped`

**How it shows.** An archive holds a payload, and is down for longer than the retention. Meanwhile the payload is posted again. If the archive then skips to a block between that copy's first piece and its manifest, it says 410 for good.

**Cause.** `findPayload` takes the newest manifest that is held, and `Pieces` the newest copy of each piece, held or not.

**Suggested fix, untried.** Where a piece was skipped, take an earlier copy of it, or an earlier manifest.
