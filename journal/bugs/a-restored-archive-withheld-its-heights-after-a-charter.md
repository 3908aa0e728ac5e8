# A restored archive withheld its heights after a charter

- **Bug:** 7622
- **State:** partly fixed
- **Found by:** a model that tested the proxy, with real processes
- **Tests:** `TestAnArchiveFromBeforeACharterServesItsHeightsWithEveryNodeDown`, `TestAnArchiveFromBeforeACharterServesItsLastHeightInAStall`, `TestAnArchiveFromBeforeACharterServesItsLastHeightWithEveryNodeDown`, `TestAnArchiveFromLongBeforeACharterServesItsLastHeightWithEveryNodeDown`

**How it showed.** A proxy's archive was restored from before a charter that its checkpoint knew. Without a quorum it served no Celestia height and no attested Nitro batch, although two nodes were up.

**Cause.** Every stored block is then of a retired charter. The file of [bug 4203](a-newer-checkpoint-hides-archived-nitro-batches.md) named only the last block that the proxy had stored, which the backup lacks. Headers that the archive had saved in the stall were not used either.

**Fix.** A second file beside the checkpoint names one stored block of every 64. A path may begin at one of those, and may use the headers of a stall, since hashes prove them.

A third file is a ring with a 16-byte tag for each of the last two million blocks, which is 24 days at a block a second.

**What remains.** With every node down, up to 63 heights at the end of a backup that is older than the ring are withheld. So is all that was stored before that file was, if it and the backup have no height in common.

**Rejected.** To name every block for good would take 500 MB a year. A seal in the archive's progress, made with a local key, fails for a copy of a running proxy, whose progress is newer than its headers. Neither was built.

**Cost.** One byte for each block and namespace beside the checkpoint, up to 32 MiB for each namespace's ring, and one small write for each block.
