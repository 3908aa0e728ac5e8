# A manifest of expired pieces stopped every Celestia reader

- **Bug:** 554
- **State:** fixed
- **Found by:** a model-written review of the Celestia connector
- **Tests:** `TestAManifestOfExpiredPiecesDoesNotStopACelestiaReader`, `TestASubmitGetsNoHeightAtWhichReadersPassItOver`

**How it showed.** One small post, a true manifest that named an expired blob, made `blob.GetAll` of its fresh height answer `expired` at every node. ev-node cannot pass such a height.

**Cause.** A reader must read every payload of a block, and nothing bounded the age of a manifest's pieces.

**Fix.** A payload counts only if its oldest piece is at most two retry windows older, and half the retention. The headers alone decide that. Submit checks its own payload by the same rule.

**Cost.** Such a manifest can still make its height expire two hours early. A Submit that takes longer than the bound fails, and must be made again.

**Checked.** A model-written second reading ran the case that had found it, which fails without the fix.
