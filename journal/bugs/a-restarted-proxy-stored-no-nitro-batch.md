# With one of its two nodes down, a restarted proxy stored no Nitro batch

- **Bug:** 4400
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestTheNodesDenialOfTheDeclarationOutlastsARestart`, `TestNitroWaitsForNoLookupThatTheArchiveSettles`, `TestARepeatedStoreGetsNoPointerJustAfterTheDeclaration`

**How it showed.** A proxy whose archive had a gap restarted with a node down. Each store without a scope failed after 4 s. With no restart, each took 1 s, or 4 s with a node down, in place of 0.2 s.

**Cause.** The fix of [1010](a-poster-without-the-scope-has-its-batches-skipped.md) waited at each store for most nodes to deny the declaration, and kept their denial only in memory.

**Fix.** A store waits for no lookup if the archive has every height since the last denial. The nodes are still asked, and each denial is saved in the archive. Three rules keep that safe:

- A denial counts only in its own era, since an order has heights filled anew.
- The archive must reach the height that a quorum testifies to. The post's own height would not do, since a repeated post gets its first receipt.
- A saved denial has a checksum, and counts only after the nodes have had their time to answer.

**Cost.** A testimony and a small put for each store. Stores that follow each other at once still take about 1 s each, and up to 2 s with a node down. With most nodes down and a gap, the first store after a restart takes 4 s, and a proxy without a denial of the present era still refuses. A hostile store can forge a denial, which counts until a node proves the declaration.
