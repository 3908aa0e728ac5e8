# The survey missed a lost newest catalog file

- **Bug:** 59
- **State:** fixed
- **Found by:** an independent review of the store
- **Tests:** `TestNoLaterEntryHidesThatACatalogFileWasLost`

**How it showed.** After the newest file of the catalog was lost, up to 1,023 entries stayed missing, and `barge verify` went on reporting them.

**Cause.** The survey goes by the lengths of files. The start first wrote the last entries, which gave the file its length. The scrub or a repair could do the same to any other file.

**Fix.** Whatever writes an entry again first writes those between the end of its file and that entry.

**Cost.** One `stat` for each entry that is written again.
