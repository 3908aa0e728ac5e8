# A restored archive withheld its heights after a charter

- **Bug:** 7622
- **State:** partly fixed
- **Found by:** a model that tested the proxy, with real processes
- **Tests:** `TestAnArchiveFromBeforeACharterServesItsHeightsWithEveryNodeDown`, `TestAnArchiveFromBeforeACharterServesItsLastHeightInAStall`, `TestAnArchiveFromBeforeACharterServesItsLastHeightWithEveryNodeDown`, `TestAnArchiveFromLongBeforeACharterServesItsLastHeightWithEveryNodeDown`, `TestAnUntaggedArchiveFromBeforeACharterServesItsLastHeightWithEveryNodeDown`

**How it showed.** A proxy's archive was restored from before a charter that its checkpoint knew. Without a quorum it served no Celestia height and no attested Nitro batch, although two nodes were up.

**Cause.** Every stored block is then of a retired charter. The file of [bug 4203](a-newer-checkpoint-hides-archived-nitro-batches.md) named only the last block that the proxy had stored, which the backup lacks. Headers that the archive had saved in the stall were not used either.

**Fix.** A second file beside the checkpoint names one stored block of every 64. A path may begin at one of those, and may use the headers of a stall, since hashes prove them.

A third file has a secret key. The proxy stores a 16-byte tag under that key with each block that it sees on the chain, so a backup of any age proves its own last blocks.

**What remains.** Blocks that an earlier release stored have no tags. With every node down, up to 63 heights at the end of such a backup are withheld, or all of one from 1.0.0. Nothing tells those from blocks that the store has forged with the retired keys, so no fix is safe. Any node that answers proves them.

**Rejected.** A ring of tags beside the checkpoint was built first. It took 32 MiB for each namespace, and covered only 24 days. To name every block there for good would take 500 MB a year. A seal in the archive's progress fails for a copy of a running proxy, whose progress is newer than its headers.

**Cost.** One byte for each block and namespace beside the checkpoint, and 21 in the store.
