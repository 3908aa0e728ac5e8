# With one node, a stream learned of given-up blocks only once the new branch was as long

- **Bug:** 412
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestAStreamThatAwaitsABlockEndsOnceItsLastIsGivenUp`

**How it showed.** After 28 s of blocks were given up, a `barge watch` with one node was silent for 28 s while blobs were saved. With three nodes it ended in 0.3 s.

**Cause.** A client with one node does not poll it for its latest block. It asked only for the block after its last, and so saw none of the new era.

**Fix.** A node that fails a read which [rests on a block](a-follower-hung-on-a-given-up-blob.md), with anything but a final refusal, is asked for its last block.

**Cost.** One more request after each such failure, or three at a node that cannot commit.
