# A take-over called other files saved

- **Bug:** 13423
- **State:** fixed
- **Found by:** a model that tested the changed defaults
- **Tests:** `TestATakeOverComparesEveryFile`

**How it showed.** Two take-overs had the same first and last file, and different ones between. The second exited with 2 and called its files saved, and its advice exited with 7. No release had the bug.

**Cause.** The [guard against a repeat](a-repeated-take-over-saved-its-files-twice.md) compared only those two.

**Fix.** It compares every file, from the end of the log backwards, and reads no record twice.

**Cost.** A true repeat reads all the records that it has saved.
