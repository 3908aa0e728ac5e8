# A progress from before an order hid kept records

- **Bug:** 13302
- **State:** fixed
- **Found by:** a model's seeded test of the proxy
- **Tests:** `TestAnArchiveThatHasYetToEnterAnEraCountsOnlyTheKeptBlocks`, `TestAnArchiveThatEndsBelowAnOrdersKeptBlockIsBehind`, `TestHeightsWithTheBlocksOfTwoErasAreCheckedWithoutTheNodes`, `TestAProgressFromBeforeAnOrderHidesNoLaterBlock`, `TestAGapJustAfterAnOrderHidesNoKeptBlock`

**How it showed.** A proxy learned of a rollback while its bucket failed, or an old put of its progress landed late. With the nodes gone it then reported the old branch's last height and no gap. It gave 503 for kept records by number, for streams by number and for Celestia's periods, though it had their blocks.

**Cause.** The progress enters a new era only with the store and the nodes. Until then the report and the searches went by the old branch, and a search failed at the first given-up block that it met. The check also asked the nodes about every height that had two blocks. And once the client had seen a block of the new era, it sought every path from that one, so a gap just after the order hid the kept blocks.

**Fix.** The report and the reads leave out the heights that the known orders give up, count the rest as unchecked, and take in the stored blocks above them. The check takes the one block of a height that the archive's own headers prove. A path may always begin at the order's kept block.

An archive that ends below an order's kept block has no path from it, and so withholds what it has while the nodes are gone. That is right, since both branches of a fork have one era. It now counts as behind.

**Cost.** None.
