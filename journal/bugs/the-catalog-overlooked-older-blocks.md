# Without its index or its label, a store overlooked its older blocks

- **Bug:** 230
- **State:** fixed
- **Found by:** a test of pruning while a keeper has gaps
- **Tests:** `TestALostLabelLetsNoShorterWindowDeleteOlderBlocks`, `TestAFullDiskWithGapsFreesAsMuchWithoutItsIndexAsWithIt`

**How it showed.** A keeper that had jumped lost its label, and was started with a shorter window. It was not refused, and gave up older blocks that it had filled in. And on a full disk without its index, `barge prune` freed nothing after the first gap.

**Cause.** Both ask the catalog what a window leaves. At a height without an entry it went straight to the end of the older blocks, so none of those that were held seemed to expire.

**Fix.** It takes the next entry that the catalog has, and passes over missing files.

**Cost.** Up to 1,024 reads for each file of the catalog that a step of that search meets. The catalog cannot date a block that it lacks, so the last block before a gap counts as being as young as the first after it, until the index is rebuilt.
