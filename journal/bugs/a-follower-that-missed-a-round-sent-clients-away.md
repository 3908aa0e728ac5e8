# A follower that missed a round sent its clients away

- **Bug:** 132
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAFollowerThatMissesALiarsRoundSendsNoClientAway`
- **Known issue:** If liars' rounds make a height last over 20 s, and a follower is not shown one of those rounds, it can answer posts with 503 although the chain has its quorum.

**How it showed.** In a scripted test a follower was shown round 2 after 14 s, and never round 1. Seven seconds later it said that it could not commit.

**Cause.** The fix for [liars' turns](liars-turns-sent-clients-away.md) lets a follower believe only the round that comes next, since a liar can open its own round at any time. A proposer that is mute, or shows its open to few, makes the follower skip one.

**Fix.** None yet, and none has been tried. The inquiry that would end [bug 130](a-lying-upstream-put-off-the-503-again-and-again.md) would end this too, since a follower would no longer go by rounds.

**Cost.** None.
