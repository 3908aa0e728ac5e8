# A block whose certificate every node has lost gets 503, and stopped nodes that were behind it

- **Bug:** 232
- **State:** partly fixed
- **Found by:** a review of the documented limits
- **Tests:** `TestABlockWhoseCertificateIsLostEverywhereStopsNoNode`, `TestARunWithoutCertificatesIsCrossedAndNoLiarChangesIt`, `TestBlocksWithoutCertificatesAreCommittedOnlyWithTheOneThatProvesThem`, `TestABlockWhoseCertificateIsLostEverywhereCanBeProvedToAClient`
- **Known issue:** If every node that has a block loses both its index and that block's entry in the catalog, `GET /v1/blocks/{h}` says 503 there for good, and `GetAt`, `Receipt` and `Follow` fail. Its blobs are still served. A node that is behind a run of such blocks stands still until they expire if the run has more than 12 MiB, has more headers than fit a reply, or takes over a minute to fetch block by block.

**How it showed.** [storage.md](../../docs/storage.md#rebuilding-the-index) admitted it. In the test a follower stayed at block 4, although four peers had the header and blobs of block 5, and a certified block 6.

**Cause.** A block travelled, was committed and is served only with its own certificate. No later header carries that, and nobody may sign it again.

**Fix.** A node that no peer sends its next block fetches the headers and blobs up to the next certified block, with the requests that repairs use, and commits them together with that one. The tip always has a certificate.
The blocks between are on record as damaged, as after a rebuild. Nothing proves them until the run ends, so it is held in memory, which limits its size.

The answer to clients has not been tried. They would need a second form of proof, the headers up to the next certified block, and a block's JSON would no longer always have the signatures that it is promised to have.

**Cost.** The node first stands still for 10 s at each such run: five runs took real nodes 56 s. A liar that is its only source for that long can make it commit true blocks without their certificates, for which it says 503 until another peer repairs them. No message or file has changed.
