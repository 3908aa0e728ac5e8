# Lapses of an abandoned branch counted on the chosen one

- **Bug:** 270
- **State:** fixed
- **Found by:** an independent review of the skipping of rounds
- **Tests:** `TestReplayedLossNoticesOfTheAbandonedBranchHaveNobodySkip`

**How it showed.** After an order had settled a fork, a liar showed the lapses that had been signed on the abandoned branch. The validators skipped rounds at each of those heights, though none of them had started there. That cost rounds, and no agreement.

**Cause.** Statements name their era, and lapses did not.

**Fix.** A lapse signs its era, and a validator drops those of another unread.

**Cost.** A lapse of any era but the first is 8 bytes longer, in protocol `/barge/4`. Signing records are read as before.
