# A block whose certificate every node has lost gets 503, and stopped nodes that were behind it

- **Bug:** 232
- **State:** partly fixed
- **Found by:** a review of the documented limits
- **Tests:** `TestABlockWhoseCertificateIsLostEverywhereStopsNoNode`, `TestARunWithoutCertificatesIsCrossedAndNoLiarChangesIt`, `TestBlocksWithoutCertificatesAreCommittedOnlyWithTheOneThatProvesThem`, `TestABlockWhoseCertificateIsLostEverywhereCanBeProvedToAClient`, `TestALostCertificateAtTheEdgeOfTheWindowStopsNoNode`, `TestAKeeperFetchesOlderBlocksWhoseCertificatesAreLost`
- **Known issue:** If every node that has a block loses both its index and that block's entry in the catalog, `GET /v1/blocks/{h}` says 503 there for good, and `GetAt`, `Receipt` and `Follow` fail. Its blobs are still served. A node that is behind a run of such blocks stands still until they expire if the run has more than 12 MiB, has more headers than fit a reply, or takes over a minute to fetch block by block. A node that must jump stands still while such a block is the earliest that its peers serve, which keeps a stalled chain halted if the quorum needs that node. A keeper that has jumped never fetches such blocks below its jump, and says 503 for their blobs.

**How it showed.** [storage.md](../../docs/storage.md#rebuilding-the-index) admitted it. In the test a follower stayed at block 4, although four peers had the header and blobs of block 5, and a certified block 6.

**Cause.** A block travelled, was committed and is served only with its own certificate. No later header carries that, and nobody may sign it again.

**Fix.** A node that no peer sends its next block fetches the headers and blobs up to the next certified block, with the requests that repairs use, and commits them together with that one. The tip always has a certificate.
The blocks between are on record as damaged, as after a rebuild. Nothing proves them until the run ends, so it is held in memory, which limits its size.

The answer to clients has not been tried. They would need a second form of proof, the headers up to the next certified block, and a block's JSON would no longer always have the signatures that it is promised to have.

A tester of the fix found two more cases with real processes. No fix has been tried for either, and the last two tests show them and are expected to fail.

- **At the edge of the window.** Of four validators one was down, one had a new disk, and the others had lost the certificate of the block at their `earliest_height`. The new one stayed at block 0 for the 75 s that it was watched. `Serve` offers the blocks from that height as the edge, and can read none. The asker counts that against the peer, and `noteRefusal` ignores a reply that says pruned, so no bridge begins. Nothing expires in a stall, so the edge never moves.
- **Below a jump.** A node with `storage.keep` and a new disk fetched every older block but the three whose certificates its only source had lost, although that source served their blobs. So those get no second copy, and the runbook's replacement of a disk never ends. It gave no 410 and no wrong answer. `backlog.receive` and `Store.Fill` take only certified blocks, and the bridge works only above the tip. The node has these headers, so the blobs alone would do. By reading, an archive that has jumped does the same.

**Cost.** The node first stands still for 10 s at each such run: five runs took real nodes 56 s. A liar that is its only source for that long can make it commit true blocks without their certificates, for which it says 503 until another peer repairs them. No message or file has changed.
