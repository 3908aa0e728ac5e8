# A repeat gets 429 in a backlog of large blocks

- **Bug:** 2308
- **State:** partly fixed
- **Found by:** a model that tested blocks and their rows
- **Tests:** `TestASavedBlobGetsItsReceiptAgainInABacklogOfLargeBlocks`, `TestALongBatchGetsItsReceiptsAgainInABacklogOfLargeBlocks`, `TestALargeUnsignedPostGetsItsReceiptAgainInABacklogOfLargeBlocks`

**How it shows.** Blocks hold more than six full blobs, and a namespace posts more than the chain carries. It repeats a blob that is saved. Of 40 repeats, 39 got 429 in place of the receipt.

**Cause.** `admit` refuses by the body's length, before it knows the blob. That spares the node the hashing of a flood.

**Fix.** A signed post of any size passes if its blobs are committed. An unsigned one of up to 1 MiB is read and hashed, and passes if all of its blobs are repeats. The node reads such a body after a refusal anyway. So is a longer one whose header `Barge-First-Blob` names a saved blob. The Go client sends that with each batch, which covers the commands and the proxy.

**What is left.** A longer unsigned body without that header, as from `curl` or `Node.PostPayload`, still gets 429 until there is room. Its headers are the same for a repeat and for a new post. So a node that gave it its receipts would have to take in every long post of a flood, which `TestASenderWhomThePoolHasRefusedIsRefusedUnreadUntilTheNextBlock` forbids.

**Cost.** In a backlog the node hashes the unsigned posts of up to 1 MiB that it refuses, and the longer ones that name a saved blob. A sender could always have it hash a true repeat.
