# A corrected order lost to the one that it corrected

- **Bug:** 2505
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheOrderThatIsSignedLastWins`, `TestSigningTheSameDraftsAgainMakesNoNewOrder`, `TestAnOldDraftIsSignedOnlyOnRequest`, `TestANodeDoesNotStartWithAnOrderThatGivesUpBlocksFromAfterItsDraft`

**How it showed.** The operator signed the wrong draft, and then the right one, which was a second older. The first order won, and posts that the second kept got 404. In another run, posts that were confirmed under the second were given up.

**Cause.** An order from one draft kept that draft's era.

**Fix.** An order gets the second in which it is made, and the command outlasts that second. That alone would make every repeated command a new rollback, so:

- The last signing is noted beside the key. The same drafts give the same order again, and other drafts a later era, whatever the clocks say.
- A draft has its time. One that is over an hour old is refused, unless `--max-age` is raised.
- A node neither starts nor rewinds with an order's file that gives up a block which it committed after the draft. So it does not spread that order.

**Rejected.** Having nodes refuse such an order from a peer too. The signature does not cover the draft's time, and an overlooked node would go on serving given-up blocks. A node that holds such blocks stops and keeps them, as it always has.

**Cost.** `barge order` takes up to two seconds longer, and writes a file beside the key. If it cannot, it says so, and a repeated command makes a new order.

**Limit.** A single draft of an earlier release has no time, and looks like an order in force. It keeps its era, and the command says so.

**Later.** This fix caused [4402](signing-the-order-in-force-was-a-second-rollback.md) and [4404](an-archive-could-not-follow-the-order-in-force.md), whose fixes narrow two of its rules.
