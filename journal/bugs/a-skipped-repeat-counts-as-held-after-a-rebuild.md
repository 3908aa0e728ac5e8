# A skipped block that repeats a held one can count as damaged after a rebuild

- **Bug:** 7185
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestASkippedRepeatStaysSkippedThoughTwoEntriesAreLost`

**How it shows.** An archive loses its index, the catalog's entry of a jump's first block, and that of an older block. A skipped block that repeats the older one's blob then counts as held without a certificate.
Its blob is served, but its certificate gets 503 and `barge verify` fails until a peer has it.

**Cause.** What is left of [bug 422](a-second-rebuild-gives-up-a-block-whose-record-was-taken.md). Only those two entries say which block a record was written for.

**No new fix has been tried.** The record does not say which of the two blocks was held. To give the record to one of the two was bug 422, which lost a block.
