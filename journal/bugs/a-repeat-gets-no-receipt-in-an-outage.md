# A repeat gets no receipt in an outage

- **Bug:** 7150
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestARepeatGetsItsReceiptInAnOutage`

**How it shows.** While the chain has no quorum, a repeat of a saved post gets 503. P2 promises its receipt.

**Cause.** Since [bug 311](a-given-up-block-confirmed-a-post.md), a node that is not live repeats a receipt only on a quorum's fresh word.

**No fix is safe.** A node that hears no quorum sees the same in an outage and after an order that it has missed. In the second history the rollup posts again just because its block was given up, and the old receipt would confirm data that the chain does not have. Hearing a third of the power does not tell the two apart, since those may be liars or have been overlooked too. A caller that accepts that risk gets the receipt with `stale=true`.
