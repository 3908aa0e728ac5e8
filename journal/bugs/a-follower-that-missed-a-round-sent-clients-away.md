# A follower that missed a round sent its clients away

- **Bug:** 132
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAFollowerThatMissesALiarsRoundSendsNoClientAway`, `TestFollowersLearnTheValidatorsPatienceFromHeadsThatAreNotCommitted`

**How it showed.** In a scripted test a follower was shown round 2 after 14 s, and never round 1. Seven seconds later it said that it could not commit.

**Cause.** The fix for [liars' turns](liars-turns-sent-clients-away.md) lets a follower believe only the round that comes next, since a liar can open its own round at any time. A proposer that is mute, or shows its open to few, makes the follower skip one.

**Fix.** That of [bug 130](a-lying-upstream-put-off-the-503-again-and-again.md): a follower goes by what the validators sign, and not by rounds. The test's upstream now also answers inquiries, and the test also requires the 503 once the validators give up.

**Cost.** As for that bug.
