# A node with an order withholds sound blocks while it is cut off

- **Bug:** 448
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestACutOffNodeWithAnOrderServesTheChosenBlocksThatItHas`

**How it showed.** W4 says that a node serves a block that it has reached, even while it is syncing or stalled. The fix of [bug 156](a-node-on-the-abandoned-branch-said-nothing.md) made an exception, which was recorded only as its cost, and the black box excused it. Its phase `laggard` now shows it.
In the test a node with 15 chosen blocks, an order that names the 20th and no peer that answers still serves none after two minutes.

**Cause.** The order names one block. Without the headers between, the node cannot tell its blocks from those of the abandoned branch, and to serve those would be a wrong answer.

**Fix.** [The order's file](../orders.md#signed-orders) lists the hashes of the kept block's ancestors, and the signature covers them. A node whose tip is among them serves at once, and one with another block at that height still serves none. The black box no longer excuses the 503.

**Cost.** Up to 9 MB for the file. A cut-off node still says 503 if it is over 131,072 blocks behind the named one, or has the order only from a peer or from the settings and has since been put back to an older disk.

**Checked.** A model-written second reading found that the test gives the node the order's file. A node that has the order from a peer, and is cut off before it has fetched the headers, still answers a true 503. The test fails without the list of ancestors.
