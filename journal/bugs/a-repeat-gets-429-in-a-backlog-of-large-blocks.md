# A repeat gets 429 in a backlog of large blocks

- **Bug:** 2308
- **State:** open
- **Found by:** a model that tested blocks and their rows
- **Tests:** `TestASavedBlobGetsItsReceiptAgainInABacklogOfLargeBlocks`

**How it shows.** Blocks hold more than six full blobs, and a namespace posts more than the chain carries. It repeats a blob that is saved. Of 40 repeats, 39 got 429 in place of the receipt.

**Cause.** `admit` refuses by the body's length, before it knows the blob. That spares the node the hashing of a flood.

**Suggested fix, untried.** Let a signed post pass if its blobs are committed, and hash a single unsigned blob before refusing it.
