# `barge get` leaves part of a payload in place of a file

- **Bug:** 3017
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestGetLeavesItsOutputWholeOrAsItWas`

**How it shows.** The disk fills while `barge get --output FILE` writes. The command exits with 1. What the file held before is gone, and a third of the payload stands in its place.

**Cause.** `printBytes` truncates the file, and writes straight into it.

**Suggested fix, untried.** For a regular file, write beside it, and rename.
