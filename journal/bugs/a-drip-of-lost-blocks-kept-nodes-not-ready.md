# A drip of lost blocks kept nodes not ready

- **Bug:** 352
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 281
- **Tests:** `TestANodeIsNotWholeHoweverSlowlyItsBlocksComeBack`

**How it showed.** Three validators came back without their segments, and the fourth gave back one block every 5.6 s. They stayed `syncing` for 80 s, until the last.

**Cause.** Any one block renewed the 10 s for which a node counts as refilling.

**Fix.** That takes as many blocks as four times the chain's pace brings in 10 s, or 12 MiB. In that case they are now live after 15 s.

**Cost.** A node that refills more slowly than that is `live` meanwhile, and only its line `repair` shows it. The runbook's sign names that line. A peer that has the only copy of a long history can still keep a node refilling, by sending it at that pace.

**Since.** The trial is gone: see [12350](a-stalled-refill-passed-for-live.md). Such a node is now `filling`, and serves.
