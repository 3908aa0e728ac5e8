# An archive loses a twin that has rotated and left

- **Bug:** 4307
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestATwinThatHasRotatedAndLeftIsDialedByItsLastKey`

**How it showed.** A validator with an archive rotates its keys and leaves, to go on as a follower. Its twin, on a new disk, dials the old key and is refused. In the end it skips ahead, and answers 503 for blobs that the other serves.

**Cause.** `ContactsUnder` renames only current validators, and `hearForwards` ignores a successor that any charter knows.

**Fix.** Contacts, twins and the kept addresses all follow a key to the last of its [line](a-retired-network-key-outlasts-a-revocation.md), also for a leaver.

**Cost.** None is known.
