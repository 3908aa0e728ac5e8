# A rollback makes ended signatures valid again

- **Bug:** 12001
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestASignatureThatHasEndedStaysEndedAfterARollback`, `TestNoSignatureOfAGivenUpBranchIsValidAgain`, `TestOnlyAnErasFirstBlockAtVersion4AddsAWholeStall`, `TestOnlyAnErasFirstHeaderMayAddMoreThanARetryWindow`

**How it showed.** With a retry window of 20 s, an order gave up more than a window of blocks, and old posts were then replayed. One that had got 503 was committed 40 s after its `commits_by`. A lost blob that its writer had posted again was saved a second time. A replay needs no writer's key, since every gateway and follower sees the signatures. Records are safe, because their epochs are fenced.

**Cause.** A post's signature covers the genesis and an `elapsed`, and no era. An order takes `elapsed` back, and `Genesis.ElapsedAt` lets the first new block add one retry window at most. So the new branch passes again through the times at which the old posts were signed. `CommitsBy` assumes that `elapsed` never goes back.

**Fix.** From version 4 on, an era's first block adds the whole step from the kept block's date, up to a year. The given-up blocks cannot have counted more than that. A header does not show its era, so a client accepts either step, and validators prevote only for the one that is due.

**Cost.** None for expiry, which also needs the uptime. A retry window ends no sooner, since the usual step already ended it.

| Not chosen | Why |
|---|---|
| The signature covers the era | Every writer's own signing code would have to change |
| No limit on any step | One jump of the clocks would age every block for whatever goes by `elapsed` alone, such as the move to cold folders |
| The first block takes `elapsed` to its date less the genesis's | After earlier outages, even a rollback of seconds would end every retry window |

**What it does not cover.** A chain at version 3 keeps its rule until a charter raises it. The argument needs the dates of both branches to be right. And if a second order returns to a branch that had a stall of over a retry window, the signatures of the first order's era are ahead by the rest of that stall.
