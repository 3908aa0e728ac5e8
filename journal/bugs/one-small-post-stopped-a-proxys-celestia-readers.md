# One small post stopped a proxy's Celestia readers

- **Bug:** 2701
- **State:** fixed
- **Found by:** a model that tested the rollup connectors
- **Tests:** `TestAManifestThatNamesAGapDoesNotStopACelestiaReader`, `TestAFalseManifestJustAboveAGapDoesNotStopACelestiaReader`

**How it showed.** A plain blob of 98 bytes read as an older manifest with a piece at height 1. `blob.GetAll` of its height failed for ever at a proxy whose archive began later.

**Cause.** The pieces were located before their age was tested, and a proxy could give no expired block that it had not archived.

**Fix.** The age comes first, from headers at doubling distances below the manifest. For a block that the proxy lacks, it proves the header and traces that nodes keep for good, which can rule a piece out.
Counting only marked manifests was rejected, since it changes what rollups derive from old heights.

**Cost.** A few more headers for each older manifest. A proxy still says 503 for a height whose manifest names a real blob that is at most two hours older and lies in one of its gaps: it cannot know what that holds.
