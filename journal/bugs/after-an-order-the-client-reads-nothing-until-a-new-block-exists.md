# After an order the client reads nothing until a new block exists

- **Bug:** 5029
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestTheBlockThatAnOrderKeepsIsReadBeforeANewOneExists`

**How it shows.** A client knows of an order, and the chain has not yet made a block under it. A read by height waits until its timeout, even one of the very block that the order keeps, and even if stale reads are allowed.

**Cause.** `checkKept` proves an older block by the headers that lead down to it from a block of the latest era. There is none yet.

**Suggested fix, untried.** Begin that line at the hash of the kept block, which the signed order names.
