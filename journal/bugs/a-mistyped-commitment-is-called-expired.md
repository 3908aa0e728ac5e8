# A mistyped commitment is called expired

- **Bug:** 6106
- **State:** open
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestAMistypedCommitmentIsNotCalledExpired`

**How it shows.** A commitment with a wrong last digit gets 404 while the true one's blob is kept, and 410 after that has expired.

**Cause.** The trace of an expired blob keeps only the first 20 bytes of its commitment. No two real commitments share those, but a mistyped one does.

**No fix for stored blocks.** The other 12 bytes are gone at every node, so nothing can tell the two apart. Longer traces for new blocks would need a new version, since headers commit to them. That was not tried.
