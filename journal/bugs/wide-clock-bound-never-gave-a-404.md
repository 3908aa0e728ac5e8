# With a wide clock bound no node ever gave a 404 or a receipt

- **Bug:** 69
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestNotFoundComesWhateverTheClockBoundAndTheInterval`

**How it showed.** With a clock bound of 15 s, which the genesis accepts, those reads waited 30 s and got 503. A block interval of minutes would do the same.

**Cause.** They waited at most 30 s for a block that was dated twice the bound after the read.

**Fix.** They wait for an [inquiry](../../docs/reads.md) instead, which needs neither a clock nor a new block.

**Cost.** None beyond that of inquiries.
