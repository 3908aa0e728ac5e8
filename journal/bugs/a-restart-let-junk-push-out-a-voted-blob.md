# After a restart, a liar's junk can push out a blob that the validator has voted for

- **Bug:** 402
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 160](false-pieces-cost-an-honest-proposer-its-round.md)
- **Tests:** `TestJunkPushesOutNoBlobThatWasVouchedForBeforeARestart`, `TestNoLiarsBlobsPushOutThoseOfAPrevoteAfterAPowerCut`, `TestTheBlobsThatAreVouchedForAreWrittenOnceWithTheirVoteAndOutlastASummary`, `TestWhatIsFoundStagedWithoutARecordOutlivesFailedRounds`

**How it showed.** With `max_blobs` 255 and one validator of four down, two validators prevoted for a blob. A liar then streamed 255 small blobs in each of its rounds, and sealed none. The one that was restarted dropped the blob, and the other kept it, in 2 runs of 2. No lost round has been shown.

**Cause.** The list of blobs that a validator has signed for was only in memory. A start filled it with the last 256 staged blobs, and a stream's blobs are staged before anybody votes for them.

**Fix.** The signing record has the list. A change is written in the same frame as the vote or seal that it is for, so no crash leaves a signature without it.
A start takes the list from there. Other staged blobs only fill the room that is left, and are the first to go, so a validator that has lost just its signing record keeps what it kept before.

**Cost.** The signing record has a new kind of entry. This release reads older records, and an older release refuses this one's with a clear error and changes nothing.
A vote for new blobs writes 13 bytes more, and 32 for each blob on the list: about 200 bytes at a usual height, and 8 KiB at most. It takes no further fsync.
