# Listing a very full block stops a node's other reads

- **Bug:** 4202
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestListingOneFullBlockCostsAboutAsMuchAsItsBlobsInMany`

**How it showed.** One list of a block with 16,384 small blobs took 11 s. The same blobs in 64 blocks took 1.3 s. With one such list for each core, another address's reads got 429 for 19 to 26 s.

**Cause.** `receiptsAt` calls `Store.Ref` for each receipt, which loads that blob's whole row of references each time. The request holds its turn throughout.

**Fix.** `Store.Receipts` loads each row once for all receipts of a block.
