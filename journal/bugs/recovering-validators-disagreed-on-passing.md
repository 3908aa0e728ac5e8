# Validators that recovered together disagreed on passing, and the first block took minutes

- **Bug:** 181
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestADeathBetweenTheStartsOfTwoWipedValidatorsDelaysNoRecovery`, `TestALiarThatIsForgetfulToOnlyOneDelaysNoRecovery`, `TestALossNoticeThatALiarShowsToOnlyOneDelaysNoRecovery`, `TestTheLossNoticesOfLiarsAloneHaveNobodySkip`, `TestAValidatorThatHasSkippedHelpsNoLiarToBeginAnEarlierRound`, `TestALiarThatWidensItsLossNoticeStepByStepDelaysNoRecovery`, `TestNobodyIsBlamedForRoundsThatWereSkipped`

**How it showed.** Two of four validators lost their disks, and a third died between their starts. After `barge recover` the next three blocks took 444 s.

**Cause.** The first still counted the dead validator's answer, so it saw a third that had kept its records, and voted. The second passed in all the usual rounds. Passes of less than a third end no step early, so each round ran to its timeouts.

**Fix.** We first counted a validator that does not answer the recovery as having lost its record. A liar that told only some that it had lost its own still divided them, for 450 s, since each judged by what it alone had been told.
Now a validator signs that it has lost its record. Whoever has such **lapses** of a third passes them on, and every validator then skips the usual rounds, whether it has lost anything or not. [The protocol](../../docs/signing.md#what-a-validator-may-sign-after-a-start) has the rule.

**Cost.** A new message, `Lapses`. The two heights are decided in a late round, whose waits are longer, even where those who kept their records could have ruled the earlier ones out. Liars can bring that about beside one honest validator that is sitting out.
A height that comes to a skip round by itself loses that round, and a header's `missed` goes back no further.
