# A byte order mark became part of an address

- **Bug:** 483
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestAHomeLoadsHoweverItsFilesWereSaved`, `TestAHostsFileIsReadHoweverItWasSaved`, `TestReadFile`, `TestAChosenBlockMayBeginWithAByteOrderMark`

**How it showed.** The mark at the start of a hosts file ended up in the first node's address. Seven other kinds of file were refused for another reason: a sound key got "restore it from your backup".

**Cause.** Each reader took its bytes for plain UTF-8.

**Fix.** Every file that a person may edit is read through `internal/text`.

**Cost.** None.
