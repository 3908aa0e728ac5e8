# A validator did not ask for a seal that a peer said it had

- **Bug:** 8501
- **State:** fixed
- **Found by:** the simulator, once each link had its own random stream
- **Tests:** `TestAValidatorWithoutTheProposerAsksOnceAPeerSaysThatItHasTheSeal`, `TestOneBrokenLinkCostsNoRound`

**How it showed.** Three validators of four were alive, and one had no session with the proposer. In one of the test's 120 runs that cost a round.

**Cause.** A validator that does not hear the proposer asked the others early only once it had seen a prevote. The third validator had the seal, but could not vote: it lacked the shard that the cut-off one should have relayed, and waited 1.2 s before it asked for the row.
Meanwhile it told the cut-off one three times that it had the seal. The block was full, and so had been sealed long before it was due. The seal arrived 1.35 s after its date, was no longer timely, and got a nil prevote.

**Fix.** A peer's word that it has the round's seal counts as a prevote does.

**Cost.** A liar can make a validator that does not hear the proposer ask early, which it could already do with a prevote.
