# A blackout stranded a validator in a late round

- **Bug:** 225
- **State:** fixed
- **Found by:** a tester who attacked the skipping of rounds
- **Tests:** `TestABlackoutAfterASkipStrandsNobodyInALateRound`, `TestAValidatorThatHasSkippedShowsWhyAfterAStart`

**How it showed.** Two validators of four had skipped to round 271 when the power failed, and one of them stayed down. The other two skipped only to round 68, and would have needed about 22 minutes to join the third.

**Cause.** A pass in a skip round was durable, and the lapses that justified it were not. New ones could be narrower: at the next height, or after the clocks were corrected.

**Fix.** The lapses are written to the signing record with that pass, and shown to the others after a start.

**Cost.** A new kind of entry in the signing record, of a few KiB at most. It needs no fsync of its own. A release that does not know the kind refuses the record.
