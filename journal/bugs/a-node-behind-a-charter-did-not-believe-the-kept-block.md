# After an order, a node that was behind a charter waited for a later block

- **Bug:** 4001
- **State:** fixed
- **Found by:** the model that fixed bug 2504, in three of eleven runs of that case
- **Tests:** `TestTheKeptBlockVouchesForThoseOfEarlierCharters`

**How it showed.** A validator had an order that kept blocks of a later charter than its own tip's. It fetched their headers, and then said for good that no peer delivered its next block. A chain that needed its vote stayed halted.

**Cause.** Blocks of a retired charter count only as ancestors of a commit of the latest. Only a commit from a peer became that root. Peers showed the kept block, which was no news, and so was passed over.

**Fix.** The kept block is the root until a later charter has a commit.

**Cost.** None.
