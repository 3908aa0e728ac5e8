# A damaged length hides later blobs from a rebuild

- **Bug:** 6791
- **State:** open
- **Found by:** a model that tested the store's handling of damage
- **Tests:** `TestADamagedLengthHidesNoLaterBlobFromARebuild`

**How it showed.** An archive lost its index and the catalog's entries of blocks 16 to 22, and a bit flipped in the length of a record of block 7. The later blocks were sound on its disk, and got 503.

**Cause.** Only a record's length leads a scan to the next record. Blocks without an entry are found by a scan alone.

**Why it is open.** Searching byte by byte for the next record is not safe. A blob may contain what looks like records, with right checksums. A false table could then replace a true one, a false record could reach over true ones, and many false heads would each cost the hash of a whole blob. A fix should resume at places that the neighbouring entries name, or check each candidate against a certified header.
