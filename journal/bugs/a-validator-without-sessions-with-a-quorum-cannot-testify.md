# At a validator with two broken links a saved post stays pending

- **Bug:** 373
- **State:** partly fixed
- **Found by:** an independent attack on the fix of [bugs 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) and 311, with real processes
- **Tests:** `TestAValidatorThatReachesAQuorumOnlyThroughAnotherIsConfirmed`, `TestAClientPostsAtAValidatorThatReachesAQuorumOnlyThroughAnother`, `TestAValidatorTestifiesThroughTheOnlyOneThatReachesAQuorum`, `TestAProxyLetsNoValidatorOrItsFollowersPassForCurrentWithoutABlock`, `TestAValidatorAsksProxiesOnceItsOwnReadIndexRequestIsOverdue`, `TestEveryValidatorHasItsTurnAsAProxy`, `TestNoQuestionGoesRoundAmongValidatorsForEver`, `TestAValidatorTakesOnlyTheAnswersThatItHasAskedFor`, `TestAValidatorPaysForAQuorumsHeadsWhenItAsksForThem`, `TestAValidatorTestifiesThoughNoneHasSessionsWithAQuorum`

**How it showed.** One of four validators lost its links to two others. It stayed live and saved posts, but `barge post` with that node alone exited with 5 at its timeout, and named no reason. Before that fix it succeeded. No answer is wrong.

**Cause.** That fix has a receipt need a testimony. A validator inquires only of those that it has sessions with, and takes only their own heads.

**Fix.** An `Inquiry` says how long its sender waits for a quorum's heads. A validator that has no sessions with a quorum, or whose inquiry is 3 s overdue, asks three others for those, as a follower does. They take turns, so no liars keep the place.

- The evidence is a follower's: a quorum's signatures of a digest that follows from the asker's own. A proxy can withhold it, but not fake it or make it beforehand.
- A proxy may ask on in the same way. Each takes a second off the wait, which is 30 s at most, so a question that goes in circles ends.
- A proxy still begins one inquiry a second at most. The asker's budget pays for both answers when the question is decoded, before any work.

**What is left.** All heads of a testimony are signed with one digest, so one validator must gather them. In the simulator seven validators with three links each stay live, and none can. To join the heads that several have gathered, each would need its own path, on the wire and in the API. That was not tried.

**Cost.** One more field, in protocol `/barge/5`. While a broken link's session is still open, a testimony takes 3 to 5 s. While a validator's inquiries are overdue, as in a long height, three others a second inquire too, and each is paid 28 KB of its budget at 120 validators.
A validator can now make the others inquire once a second, as any follower or client could.
