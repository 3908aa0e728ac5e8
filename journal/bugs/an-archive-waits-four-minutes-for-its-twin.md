# An archive stands still for four minutes while its twin is down

- **Bug:** 449
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAnArchiveWhoseTwinIsDownCatchesUpWithinAMinute`
- **Known issue:** An archive whose next block has expired at the validators waits four minutes while a follower or twin among its contacts is down, and an empty one if no contact is an archive. It is promised to catch up within a minute. Start that contact, or add an archive.

**How it showed.** S7 gives a node a minute to catch up. The [fix that ended an endless wait](a-keeper-took-the-window-of-a-stale-contact.md) left four, and [the limits](../limits.md) excused that because no rule meets both S7 and W12. That is true, but this wait meets neither.

**Cause.** The wait is meant to outlast a contact's restart, so that the archive need not jump.

**Fix.** None was tried. A jump drops nothing, and the skipped blocks are fetched later, so a wait of under a minute would meet S7 on a small network. A twin's restart would then move the archive's `earliest_height` for good. With 120 validators the tour alone takes 85 s.

**Cost.** None yet.
