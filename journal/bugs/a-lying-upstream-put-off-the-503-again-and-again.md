# A lying upstream put off the 503 again and again

- **Bug:** 130
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestALyingUpstreamDelaysThe503ToTwentySecondsAtMost`
- **Known issue:** In an outage, a follower's lying upstream can put off its 503 by 20 s for each liar that has the next turn to propose, where 20 s in all are promised. Posts there get 504 meanwhile.

**How it showed.** In a scripted test with ten validators, the upstream said that it heard a quorum, and passed on the next round's open every 19 s. After 57 s the follower still took posts.

**Cause.** Since the fix for [liars' turns](liars-turns-sent-clients-away.md), the wait begins anew with each round. A follower sees no votes, so the proposer's own open is all its evidence that a round has begun.

**Fix.** None yet, and none has been tried. To go back to a fixed limit would bring back the older bug, which sent away the clients of every node. What is left to try: a follower that has waited 15 s begins an [inquiry](../../docs/protocol.md#inquiries), and waits on only while a quorum signs those.

Today's inquiry will not do as it is. It is passed on only once a quorum's heads are committed, so silent liars and one honest precommit in a failed round would bring the older bug back. And a quorum also signs while wrong clocks stop the chain, so a liar could then put off the 503 for good. A head must also say how long its signer has waited, and be passed on unsettled.

**Cost.** None.
