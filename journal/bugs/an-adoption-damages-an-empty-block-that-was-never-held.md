# An adoption damages an empty block that was never held

- **Bug:** 7740
- **State:** open
- **Found by:** the black box, on seed 7743
- **Tests:** `TestAnAdoptionDamagesNoEmptyBlockBelowAnArchivesFirst`

**How it shows.** Six keepers held every block but the first, which was empty and had expired. One lost its index and its catalog. Within five seconds its twins were repairing block 1 too, and at the end all six answered 503 for it, as damaged. No blob is lost.
The box called that not judged, since its cores were full. Seed 4035 may have shown the same.

**Cause.** The fix of [bug 3205](an-archive-deleted-blobs-that-no-catalog-described.md) takes a gap of empty blocks as held if a block beside it has lost its certificate. That also fits a gap which the node never had. Nobody has a certificate for it, and the twins take the header as it is, as in [bug 1009](empty-blocks-were-shelved-without-certificates.md).

**Not tried.** The node itself cannot tell whether it held that block, since only the index and the catalog said so. Its twins could refuse to fill a gap with an empty block that has no certificate.
