# A proxy and a node listed different Celestia blobs

- **Bug:** 2703
- **State:** fixed
- **Found by:** a model that tested the rollup connectors
- **Tests:** `TestAManifestCountsNoPieceOfAnotherBranch`

**How it showed.** After an order, somebody posted an older manifest that named a given-up blob. Only the proxy that had archived that block listed the blob.

**Cause.** Pieces were sought in stored blocks of any branch.

**Fix.** A stored block counts only if hashes lead to it from the manifest's own block. That holds for pointers too.

**Cost.** Up to a few hundred stored headers for each such manifest. A given-up payload of an older format is not served if the headers between its pieces and its manifest are lost.
