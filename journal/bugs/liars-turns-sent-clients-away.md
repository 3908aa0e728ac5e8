# Five liars' turns in a row made every healthy node answer posts with 503

- **Bug:** 70
- **State:** fixed
- **Found by:** an independent review of suspected faults
- **Tests:** `TestLiarsRoundsSendNoClientAway`

**How it showed.** Among 120 validators, five liars that dragged their rounds out made a height last 21.7 s, and all 81 honest ones sent their clients away.

**Cause.** A node that heard a quorum gave up 20 s after its last block. Any fixed limit can be passed by enough such turns.

**Fix.** The 20 s begin anew with each round, for as long as the proposers of the failed ones can all be liars. A follower sees no votes, so it believed only the round that came next.

**Cost.** If rounds go on failing for another reason, as with wrong clocks at half the validators, the 503 comes only after the turns of a third of the power, and posts get 504 until then. The follower's rule caused [bug 130](a-lying-upstream-put-off-the-503-again-and-again.md) and [bug 132](a-follower-that-missed-a-round-sent-clients-away.md), and has been replaced.
