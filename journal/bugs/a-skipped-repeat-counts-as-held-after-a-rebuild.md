# A skipped block that repeats a held one can count as damaged after a rebuild

- **Bug:** 7185
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestASkippedRepeatStaysSkippedThoughTwoEntriesAreLost`

**How it shows.** An archive loses its index, the catalog's entry of a jump's first block, and that of an older block. A skipped block that repeats the older one's blob then counts as held without a certificate.
Its blob is served, but its certificate gets 503 and `barge verify` fails until a peer has it.

**Cause.** What is left of [bug 422](a-second-rebuild-gives-up-a-block-whose-record-was-taken.md). Only those two entries say which block a record was written for.

**Failed attempt.** Each layout says where the segments ended at its commit. So a record counted as the older block's if it lay before an end that was earlier than that of the block just below the gap.
That cured the marked test. But an earlier rebuild may have guessed those ends, and a repair writes the guess into an entry, where nothing marks it as one.
`TestASecondRebuildKeepsARepeatWhoseRecordSeemsTooEarly` then saw a block that was held count as skipped. To give up a block is worse than a 503, so it was taken back, and that test stays.
The rule would also not have helped where the older block is the last before the jump.

**Fix.** A keeper now [notes the run of each jump](an-adoption-damages-an-empty-block-that-was-never-held.md) beside the segments, so that fact has a second copy. A rebuild takes no record in the segments for a block of such a run.

**Limit.** The jumps of earlier releases left no note, and a run ends below the first of its blocks that is fetched.
