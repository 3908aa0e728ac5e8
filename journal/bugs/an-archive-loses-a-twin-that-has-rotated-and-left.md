# An archive loses a twin that has rotated and left

- **Bug:** 4307
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestATwinThatHasRotatedAndLeftIsDialedByItsLastKey`

**How it shows.** A validator with an archive rotates its keys and leaves, to go on as a follower. Its twin, on a new disk, dials the old key and is refused. In the end it skips ahead, and answers 503 for blobs that the other serves.

**Cause.** `ContactsUnder` renames only current validators, and `hearForwards` ignores a successor that any charter knows.

**Suggested fix, untried.** Map a contact to the last key of its name, also for a leaver. Map the list of twins likewise.
