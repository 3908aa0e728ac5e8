# After a stall with large blocks, a lost index was not rebuilt

- **Bug:** 401
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 160, though this bug is older
- **Tests:** `TestWhatAStallHasStagedDoesNotKeepARebuildFromStarting`

**How it showed.** With `max_blobs` 255 and one validator of four down, a liar streamed full blocks of junk for 27 rounds. A validator that then lost its index refused to start, and blamed catalog files, of which none was missing.

**Cause.** A rebuild took more than 192 MiB after the catalog's last entry for a sign of lost catalog files. What failed rounds leave staged grows with `max_blobs`, and that limit did not.

**Fix.** The limit is at least what failed rounds can stage on that chain: twice the unwanted blobs that the store tolerates, and three times the kept ones.

**Cost.** None up to `max_blobs` 38. Above that the limit rises, to 734 MiB at 255. If the index and the newest catalog files are lost together, that much of committed blobs can pass for staged ones, where it was 192 MiB. They are then fetched again, from peers that still have them.
A node that keeps blobs for longer [has the old limit](a-keeper-took-its-only-copy-for-staged-blobs.md).
The limit is no proved bound: each further crash in the middle of dropping staged blobs leaves one more copy of the kept ones. The node then refuses as before, and names the segments to move away.
