# One start with a wrong genesis made a new node refuse the right one

- **Bug:** 90
- **State:** fixed
- **Found by:** an independent review of the core
- **Tests:** `TestAStoreWithoutABlockBelongsToNoChain`

**How it showed.** A new node was started with a draft of the genesis. With the right file it then exited, and advised going back to the wrong one.

**Cause.** The first start bound the store to its genesis, although it held nothing.

**Fix.** A store without a block or a blob is taken over by the genesis that it is started with.

**Cost.** None.
