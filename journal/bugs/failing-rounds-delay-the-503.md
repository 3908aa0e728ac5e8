# Failing rounds delay the 503

- **Bug:** 7104
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestFailingRoundsDoNotDelayThe503`, `TestLiarsRoundsSendNoClientAway`

**How it shows.** If a quorum is heard but round after round fails, as with wrong clocks at half of the validators, posts get 504 until a third of the power has had its turn. T2 promises 503 after 20 s. A follower's comes up to 4 s later still.

**Cause.** Since the fix of [bug 70](liars-turns-sent-clients-away.md), each failed round whose proposer may be a liar starts the 20 s anew.

**Why it stays.** T2 also says that slow rounds cause no 503. Take a validator that gets no usable proposal in the first rounds, and sees a quorum vote for none. In one run those proposers lie, and the next one makes a block. In the other they are honest, and all later rounds fail too.
It is given the same in both until the proposers can no longer all be liars. So one half of T2 must yield, and Barge keeps the clients of a chain that works. The fixed limit was the behaviour before bug 70.

**Cost.** None.
