# A commit that was shown to a few slowed every height

- **Bug:** 741
- **State:** fixed
- **Found by:** reading the trace of an attack that was thought to cost only the liars' own turns
- **Tests:** `TestAValidatorThatCommitsWithoutItsPrecommitSaysSoAndIsAskedAtOnce`, `TestAValidatorThatHasJustHelpedIsAskedEachTime`

**How it showed.** Under `wasted-turns`, honest proposers' heights took 0.7 s, and not 0.35.

**Cause.** The liars showed the commit to the validators that were about to precommit. Those never did, so the others lacked a quorum, and asked only after 350 ms.

**Fix.** A validator that commits without its precommit sends a heartbeat in its place, and is asked at once.
That moved the luck of `TestAValidatorTestifiesThroughTheOnlyOneThatReachesAQuorum`, whose chain had gaps of 3.7 s before and 5 s after, since votes were asked for at random. A validator now also asks the one that last helped, and that chain keeps its pace.

**Cost.** One more small request while votes are missing.
