# `barge get` leaves part of a payload in place of a file

- **Bug:** 3017
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestGetLeavesItsOutputWholeOrAsItWas`

**How it showed.** The disk fills while `barge get --output FILE` writes. The command exits with 1. What the file held before is gone, and a third of the payload stands in its place.

**Cause.** `printBytes` truncates the file, and writes straight into it.

**Fix.** `writeOutput` writes beside the file, syncs, and renames. It follows a link, keeps the file's mode, and writes straight into a device or a pipe.

**Cost.** The file's folder must be writable, and must have room for both files.
