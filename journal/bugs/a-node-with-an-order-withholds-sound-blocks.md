# A node with an order withholds sound blocks while it is cut off

- **Bug:** 448
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestACutOffNodeWithAnOrderServesTheChosenBlocksThatItHas`
- **Known issue:** After a fork is settled or blocks are given up, a node that has the order and is two or more blocks below the named one answers 503 for all its blocks and blobs, even if they are on the chosen branch. That lasts until a peer sends it the headers between, so for as long as it is cut off. Read from another node.

**How it showed.** W4 says that a node serves a block that it has reached, even while it is syncing or stalled. The fix of [bug 156](a-node-on-the-abandoned-branch-said-nothing.md) made an exception, which was recorded only as its cost, and the black box excused it. Its phase `laggard` now shows it.
In the test a node with 15 chosen blocks, an order that names the 20th and no peer that answers still serves none after two minutes.

**Cause.** The order names one block. Without the headers between, the node cannot tell its blocks from those of the abandoned branch, and to serve those would be a wrong answer.

**Fix.** None was tried. With only that block no fix is possible. But the order's file could carry the headers back to the oldest tip, or the operator could name the last block that both branches share, and neither was built.

**Cost.** None yet.
