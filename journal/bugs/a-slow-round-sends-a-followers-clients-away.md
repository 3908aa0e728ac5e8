# A slow round can send a follower's clients away

- **Bug:** 446
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestASlowRoundAfterAnOutageSendsNoFollowersClientAway`, `TestARoundThatFailsAtTheLastMomentSendsNoFollowersClientAway`, `TestLiarsAndOneValidatorThatMissedARoundSendNoFollowersClientAway`
- **Known issue:** A follower that has had no block for 20 s can answer posts with 503 in a slow round, while the validators take them: in the first round after an outage of that length, for a second or two if a round fails after more than 18 s, and if liars deny that they wait while an honest validator is cut off or behind. No answer is false, and a retry is saved once blocks come.

**How it showed.** T2 says that a slow round does not cause that 503. The cost of [bug 130](a-lying-upstream-put-off-the-503-again-and-again.md) named three cases in which it does, and none had a test. Each now has a scripted one, and shows.
In the first two the heads are those of a real validator that takes posts. The third makes them up.

**Cause.** A follower gives up 20 s after its last block, unless a third of the power signs that a failed round has given it more patience.

1. An outage counts toward those 20 s, and a validator signs no patience for its own start.
2. The follower asks once a second, so the news of a round that has failed at the last moment comes too late.
3. Among a bare quorum's heads, the liars and one honest validator without patience leave less than a third with it.

**Fix.** None was tried. In the first case the follower could count from when it hears a quorum again, but it has that on its upstream's word, and a liar could then put off the 503 again and again. In the second it could wait for one more answer, which makes every due 503 later than T1 allows.
In the third it is given just what it is if three liars sign patience on a chain that has stopped, where it must say 503 (`TestNoHeadsButHonestOnesOfItsOwnHeightMakeAFollowerWait`). So no rule on those seven heads meets both. If more validators answer, that is not shown.

[Shorter rounds](../wasted-turns.md) make the second and third case rarer, since a liar's round now takes under 3 s, but mend none. The first would need a second kind of patience in a signed head, for a validator's own start, which a follower believes only from a quorum.
The third would need heads that prove their failed round. Neither was built.

**Cost.** None yet.
