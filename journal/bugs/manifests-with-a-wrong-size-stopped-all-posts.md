# Manifests with a wrong size stopped all posts

- **Bug:** 2301
- **State:** fixed
- **Found by:** a model that tested the way of a post
- **Tests:** `TestAManifestWithAWrongSizeIsNeverNamed`, `TestAManifestWithAWrongSizeIsRefusedOnceItsPieceIsCommitted`, `TestManifestsWithAWrongSizeTakeNoSlot`

**How it showed.** A rollup posted six manifests that stated a size one byte too long. Every block then had six skipped blobs and nothing else, and another rollup's post got 504.

**Cause.** A proposer looked a manifest's pieces up by their commitments, while the rule that skips blobs also compared their sizes. A skipped blob is neither charged nor dropped, so the same manifests took every slot again.

**Fix.** One function, `pool.CheckPieces`, says whether a manifest is ready, waits, or can never be saved. The plan, the rule that skips and the pool all call it. Which blocks are valid has not changed.
The entry node answers 400 once it knows the piece, and every pool drops the manifest at the piece's block. If that block is damaged, a proposer leaves the manifest waiting.

**Cost.** The entry node looks up each piece of a manifest once more.

**What is left.** A manifest whose pieces never come still waits until its signature ends, and six of those keep other manifests out (bug 2303).
