# Newcomers that were cut off gave attestations up

- **Bug:** 6601
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands and the API
- **Tests:** `TestNewNodesThatAreCutOffTogetherGiveNoPageUp`, `TestAPageThatNobodyHasHoldsNoSweepUpWhileTheChainRuns`

**How it showed.** Both validators were down for 10 s while two newcomers copied attestations. After the hand-over, half of 20 blobs could not be proved.

**Cause.** The fix of bug 6000 left a page once all connected peers had answered. Those were only the other newcomer.

**Fix.** A page is left incomplete only after two more blocks have come, which shows that the validators are in reach. A node does not answer for an incomplete page that it has yet to copy itself.

**Cost.** A page that nobody has whole takes two block intervals.
