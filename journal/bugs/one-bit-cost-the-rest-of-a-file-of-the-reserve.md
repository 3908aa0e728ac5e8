# One flipped bit cost the rest of a file of the reserve

- **Bug:** 432
- **State:** fixed
- **Found by:** an independent review of the fix of bug 351
- **Tests:** `TestNoDamageGetsFromTheReserveIntoTheStore`, `TestNoBlobPassesForARecordOfADamagedReserve`

**How it showed.** An archive stood before a block that was rotten everywhere, and one bit of a header in its reserve was flipped. It lost all 8 blobs of that file, and logged nothing.

**Cause.** The reader stopped at the first bad checksum, and the file was removed after the jump.

**Fix.** It logs the damage and looks for the next intact record. From there on it verifies certificates, since a client's blob may look like a record.

**Cost.** A damaged record is searched a byte at a time. Its own block is still lost if the peers have pruned it by the jump: the reserve is a single copy, and is not scrubbed.
