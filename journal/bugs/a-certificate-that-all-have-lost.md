# A block whose certificate every node had lost got 503, and stopped nodes that were behind it

- **Bug:** 232
- **State:** fixed
- **Found by:** a review of the documented limits
- **Tests:** `TestABlockWhoseCertificateIsLostEverywhereStopsNoNode`, `TestARunWithoutCertificatesIsCrossedAndNoLiarChangesIt`, `TestARunWithoutCertificatesIsCrossedWhateverItsLength`, `TestBlocksWithoutCertificatesAreCommittedOnlyWithTheOneThatProvesThem`, `TestALostCertificateAtTheEdgeOfTheWindowStopsNoNode`, `TestAJumpOntoLostCertificatesSkipsNothingInsideTheWindow`, `TestAKeeperFetchesOlderBlocksWhoseCertificatesAreLost`, `TestABlockWhoseCertificateIsLostEverywhereCanBeProvedToAClient`, `TestAGapHidesNoProofOfAnOlderBlockWithoutItsCertificate`, `TestNoNodeCanChangeABlockThatHasNoCertificate`, `TestARunWithoutCertificatesOfAnyLengthCanBeProvedToAClient`

**How it showed.** [storage.md](../../docs/storage.md#rebuilding-the-index) admitted it. In the test a follower stayed at block 4, although four peers had the header and blobs of block 5, and a certified block 6.
A first fix held the blocks up to the next certificate in memory, and so could not cross a long run. A tester of that fix found two more cases with real processes:

- **At the edge of the window.** Of four validators one was down, one had a new disk, and the others had lost the certificate of the block at their `earliest_height`. The new one stayed at block 0, and nothing expires in a stall.
- **Below a jump.** A node with `storage.keep` and a new disk fetched every older block but the three whose certificates its only source had lost.

**Cause.** A block travelled, was committed and was served only with its own certificate. No later header carries that, and nobody may sign it again.

**Fix.** The hash chain from any later certified block proves it, for nodes and for clients.

- **Above the tip.** A node that no peer sends its next block finds a certified one above it, and stores the headers down from there. Each block's blobs are then checked against its header and written to a shelf, so no run is too long.
  All are committed together with the next block that has a certificate, since the tip always has one. They are on record as damaged, as after a rebuild.
- **At the edge.** A peer that cannot send the block at its edge sends that header. The node goes the same way from there, once the linked header proves that its parent has expired.
- **Below a jump.** The node has those headers, so it takes the blobs alone.
- **Clients.** With `?lost=link` a node gives such a block without a certificate, and package `client` looks for a certified one above it, at doubling distances, and reads the headers down from there. Without that parameter the answer is still 503, so no reader gets a block without signatures unless it has asked for one.
  Amid such a run a stream also gives the headers of blocks that the node has skipped. A tester found that one of those otherwise ended the proof, and a rebuild takes an empty older block without an entry for skipped.

That tester also found two ways in which a liar could stop a node by this fix: bugs [284](a-false-edge-stopped-validators.md) and [285](false-edges-pushed-out-linked-headers.md).

At first the client read upward, and held those headers on a node's word. So it had to limit them, to 16,384 and about 10 s, and a longer run could not be read.
Downward each header is proved as it comes. The client remembers one in 1,024 for each node, so a descent goes on in the next attempt, and is not made anew for each block of the run.

**Cost.** Protocol `/barge/4`. The node first stands still for 10 s at each such run, and then takes a round trip and an fsync for each block. A restart amid a run begins it again.
If the index is lost while more than 192 MiB of a run wait on shelves, the rebuild refuses until those files are moved away, and says so.
A liar that is a node's only source for 10 s, or a keeper's first, can make it hold true blocks without their certificates until another peer repairs them.
A `chain.Certified` from package `client` may have a later block's certificate, and `barge watch --json` then prints none.
