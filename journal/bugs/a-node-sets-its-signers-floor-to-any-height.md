# A node sets its signer's floor to any height

- **Bug:** 2112
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestNoNodeRaisesItsSignersFloorFarBeyondTheChain`, `TestNoRequestsBreakASignersPromises`, `TestANodeThatIsFarBehindSetsItsFloorOnceItHasCaughtUp`

**How it showed.** A node that was taken over sends its signer a floor of 2^60. When the true node returns, it reports that its record was lost, and that it signs nothing through that height. Only `barge recover` ends it.

**Cause.** The server checks that a commit leads to each entry's height, but a floor counts as having none.

**Fix.** The signer takes no floor that is more than 16 heights above a verified commit.
The suggested fix was not enough: an honest node sets its floor by its peers' commits, long before its store has them. Until it has, it only tells the signer that no floor is high enough yet.

**Cost.** A validator whose session with its signer ends while it catches up must have its floor witnessed again.
