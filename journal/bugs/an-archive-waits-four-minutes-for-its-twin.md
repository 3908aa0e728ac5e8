# An archive stands still for four minutes while its twin is down

- **Bug:** 449
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAnArchiveWhoseTwinIsDownCatchesUpWithinAMinute`, `TestANewArchiveCatchesUpWithinAMinuteThoughNoContactIsAnArchive`, and for the rest `TestAnArchiveCatchesUpWithinAMinuteThoughItsTwinIsSilent`

**How it showed.** S7 gives a node a minute to catch up. The [fix that ended an endless wait](a-keeper-took-the-window-of-a-stale-contact.md) left four, and [the limits](../limits.md) excused that because no rule meets both S7 and W12. That is true, but this wait meets neither.

**Cause.** The wait is meant to outlast a contact's restart, so that the archive need not jump.

**Fix.** A contact that the archive has not reached since it started is down, not restarting, and gets 40 s. A tour visits 16 validators at a time, so 120 take 50 s where they took 85. The archive then jumps, denies no block that it skipped, and fetches them all when the twin returns.

An empty archive also waited although every contact had pruned its first block. None of them can come by it, so it now jumps after one tour.

**What is left.** Two waits still last four minutes, because tests of W12 forbid a jump within the minute of S7:
for a twin that was reached and is then silent, rebuilding or gone (`TestNoContactMakesAnArchiveJumpWhileItsTwinMayHaveTheBlock`, `TestATwinsWordThatItLacksABlockEndsWithItsSession`),
and that of an empty archive with a contact that has not answered (`TestAnArchiveDoesNotBeginWhereAnOrdinaryContactDoes`). No rule passes both, so one of the two promises must give way.

**Cost.** If an archive and its twin are both started after an absence, and the twin over 40 s later, the archive's `earliest_height` moves for good. It still gets and serves the blocks.
A new archive whose contacts name no archive by mistake says 410 for older blobs sooner than it did, until such a contact is added.
