# A byte order mark became part of an address

- **Bug:** 483
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestAHomeLoadsHoweverItsFilesWereSaved`, `TestAHostsFileIsReadHoweverItWasSaved`, `TestReadFile`, `TestAChosenBlockMayBeginWithAByteOrderMark`

**How it showed.** The mark at the start of a hosts file ended up in the first node's address. Seven other kinds of file were refused for another reason: a sound key got "restore it from your backup".

**Cause.** Each reader took its bytes for plain UTF-8.

**Fix.** Every file that a person may edit is read through `internal/text`.

**Cost.** None.

**Checked.** A model-written second reading looked for every file that a node or a command reads, and found two that were still read as they are: `fork.chosen_block` and the evidence of a fork. Both are mended. The tests fail without the fix.
