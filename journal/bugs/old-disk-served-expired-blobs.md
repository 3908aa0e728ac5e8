# A node on an old disk served expired blobs before it had caught up

- **Bug:** 19
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestANodeThatStartsOnAnOldDiskServesNoBlobPastItsDate`

**How it showed.** A follower that came back after the window, and was cut off, answered 200 for a blob that the others refused with 410. The bytes were right.

**Cause.** To be safe from a fast clock, it doubted a blob only once the time since its start had added up to the window.

**Fix.** A node that has seen no fresh block since its start serves a blob past its date only after an [inquiry](../../docs/reads.md) has shown that it is current. Otherwise it says 503.

**Cost.** Availability: a node that starts with a clock more than a window ahead, and is cut off too, says 503 for its blobs.
