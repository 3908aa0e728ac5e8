# At a validator with two broken links a saved post stays pending

- **Bug:** 373
- **State:** fixed
- **Found by:** an independent attack on the fix of [bugs 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) and 311, with real processes
- **Tests:** `TestAValidatorThatReachesAQuorumOnlyThroughAnotherIsConfirmed`, `TestAClientPostsAtAValidatorThatReachesAQuorumOnlyThroughAnother`, `TestAValidatorTestifiesThroughTheOnlyOneThatReachesAQuorum`, `TestAProxyLetsNoValidatorOrItsFollowersPassForCurrentWithoutABlock`, `TestAValidatorAsksProxiesOnceItsOwnReadIndexRequestIsOverdue`, `TestEveryValidatorHasItsTurnAsAProxy`, `TestNoQuestionGoesRoundAmongValidatorsForEver`, `TestAValidatorTakesOnlyTheAnswersThatItHasAskedFor`, `TestAValidatorPaysForAQuorumsHeadsWhenItAsksForThem`, `TestAValidatorTestifiesThoughNoneHasSessionsWithAQuorum`, `TestPartsMakeATestimonyOnlyOnceAllTheirHeadsAreReached`, `TestNoPartGoesToAPeerThatHasNotAskedForParts`, `TestAForgedOrRepeatedPartMakesNoQuorum`, `TestATestimonyInPartsNeedsAQuorumOfSignersOfItsNonce`

**How it showed.** One of four validators lost its links to two others. It stayed live and saved posts, but `barge post` with that node alone exited with 5 at its timeout, and named no reason. Before that fix it succeeded. No answer is wrong.

**Cause.** That fix has a receipt need a testimony. A validator inquires only of those that it has sessions with, and takes only their own heads.

**Fix.** An `Inquiry` says how long its sender waits for a quorum's heads. A validator that has no sessions with a quorum, or whose inquiry is 3 s overdue, asks three others for those, as a follower does. They take turns, so no liars keep the place.

- The evidence is a follower's: a quorum's signatures of a digest that follows from the asker's own. A proxy can withhold it, but not fake it or make it beforehand.
- A proxy may ask on in the same way. Each takes a second off the wait, which is 30 s at most, so a question that goes in circles ends.
- A proxy still begins one inquiry a second at most. The asker's budget pays for both answers when the question is decoded, before any work.

**A second fix.** All heads of a testimony were signed with one digest, so one validator had to gather them. In the simulator seven validators with three links each stayed live, and none could.
Now a testimony can have several parts, each with its own path from the nonce, and a signer counts once among them all. A node that asks proxies, or whose requests are overdue, says that it takes parts. Its proxies pass on what they have after a second, and it joins those after two.
A single part is always preferred, and none goes to a peer that has not asked, since 1.0.0 would ban the sender. A node passes on 16 at most, so a liar that is in every path can still crowd the others out, as it can withhold them.

**Cost.** One more field, in protocol `/barge/5`. While a broken link's session is still open, a testimony takes 3 to 5 s. While a validator's inquiries are overdue, as in a long height, three others a second inquire too, and each is paid 28 KB of its budget at 120 validators.
A validator can now make the others inquire once a second, as any follower or client could.
The second fix adds a field to the request, and `more` to the API's testimony. A verifier of 1.0.0 rejects one that has it, and asks again. That can delay it where only one of many proxies reaches a quorum. A joined testimony takes 2 s at a validator, and 3 s more at a follower. In an outage, nodes pass each other the heads that there are.
