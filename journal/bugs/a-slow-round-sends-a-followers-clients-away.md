# A slow round could send a follower's clients away

- **Bug:** 446
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestASlowRoundAfterAnOutageSendsNoFollowersClientAway`, `TestARoundThatFailsAtTheLastMomentSendsNoFollowersClientAway`, `TestLiarsAndOneValidatorThatMissedARoundSendNoFollowersClientAway`

**How it showed.** T2 says that a slow round does not cause that 503. The cost of [bug 130](a-lying-upstream-put-off-the-503-again-and-again.md) named three cases in which it does, and none had a test. Each now has a scripted one, and shows.
In the first two the heads are those of a real validator that takes posts. The third makes them up.

**Cause.** A follower gives up 20 s after its last block, unless a third of the power signs that a failed round has given it more patience.

1. An outage counts toward those 20 s, and a validator signs no patience for its own start.
2. The follower asks once a second, so the news of a round that has failed at the last moment comes too late.
3. Among a bare quorum's heads, the liars and one honest validator without patience leave less than a third with it.

**Fix.** The follower lacked two facts that the validators had.

- **That they still take posts.** A head now has a flag for that. It is set if its signer has had no block lately, and either has 4 s left or would begin anew if the current round failed. A quorum's flags hold the follower until the next answer is overdue. It takes a quorum, or one late start beside liars would double the wait. That mends the first two cases.
- **The heads after the first quorum.** A validator dropped an inquiry once a quorum had answered, and so did the follower. In a long height both now keep it, and the validator answers again if all the heads show more patience.

The third test gave the follower seven made-up heads and no more. Three liars on a stopped chain can sign the same seven, and the follower must then say 503, so no right rule passes that test.
It now has the same seven answer first, at a real validator, and the three other honest ones after them. It fails without the fix. If those three are down, the faulty are over a third.

**Cost.** If a quorum answers and a round that may be a liar's never ends, a follower's 503 comes up to 4 s after the validators'. News of a failure at the last moment takes time, so some such delay is forced.
A lying upstream gains nothing on a chain without a quorum, since the 4 s count from a question that a quorum answered. If all of a follower's sources lie, they can still leave out heads, as they can all answers.
