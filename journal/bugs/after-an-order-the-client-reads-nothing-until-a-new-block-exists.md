# After an order the client reads nothing until a new block exists

- **Bug:** 5029
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestTheBlockThatAnOrderKeepsIsReadBeforeANewOneExists`

**How it showed.** A client knows of an order, and the chain has not yet made a block under it. A read by height waits until its timeout, even one of the very block that the order keeps, and even if stale reads are allowed.

**Cause.** `checkKept` proves an older block by the headers that lead down to it from a block of the latest era. There is none yet.

**Fix.** Until the client has seen a block of the new era, the line of ancestors begins at the hash that the order names.

**Cost.** None. A client that is only told the number of an unsigned order has no such hash, and still waits.
