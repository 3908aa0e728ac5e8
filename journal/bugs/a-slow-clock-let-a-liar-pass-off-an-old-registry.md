# A client's slow clock let a liar pass off an old registry

- **Bug:** 242
- **State:** partly fixed
- **Found by:** an independent review of the fix of bug 162
- **Tests:** `TestASlowClockLetsNoLiarPassOffAnOldRegistry`, `TestASlowClockLetsNoLiarPassOffAnOldBlockAsTheLatest`, `TestASlowClockLetsNoLiarSettleAPostWithAnExpiredReceipt`, `TestASlowClockLetsNoLiarPassOffAnOldReceiptAsTheNewest`, `TestASlowClockLetsNoLiarSettleAPostWhileTheOthersCannotCommit`, `TestAClientThatHasOnceHeardAnHonestNodeKeepsTheChainsDate`, `TestALiarWhoAnswersLateDoesNotPutTheDateBack`, `TestAClientForgetsADateThatTheChainHasTakenBack`, `TestASlowClockLetsNoLiarFoolAClientThatHasNeverHeardAnotherNode`
- **Known issue:** If a client's clock is behind the chain's, and none of its honest nodes has ever shown it a recent block or does so when it is asked, for which one that can be reached has 2 s (1 s if it has two nodes), a lying node can pass off a latest block or a post's receipt that is older by as much. If the same bytes were posted before and the clock is behind by the retention, that can be the receipt of an expired blob.

**How it showed.** The client's clock was a minute slow, and its two honest nodes took a second to answer. The third replayed a registry that had been replaced 30 s before, and was believed.

**Cause.** One node's answer was enough if its block was dated after the call began, by the client's clock.

**Fix.** The registry always needs more than half of the nodes.

`Latest` and posts are meant to work with one node of three, so they need to know how late it is. The client no longer takes that from its clock alone (`client/date.go`):

- A certified block that is dated T shows that it is T at least. The client carries the latest such date forward on its monotonic clock. No liar can put that date ahead, and one recent block from any node makes it right from then on.
- While a post, a stream or a lookup of a receipt is under way, all nodes are asked for their latest block, every 5 s for all calls together. Of a node that cannot commit the client takes the last block that it has.
- No receipt is believed until more than half have answered within the last 10 s, or [all have had their turn](a-failed-round-of-asking-was-trusted.md) in this call, of 2 s at most. One node's latest block always waits for those 2 s. With two nodes it is 1 s.
- The date goes back if two blocks prove that the chain's was set back, or if more than half of the nodes have no block as late. Otherwise a client would refuse true receipts after the validators' clocks were corrected.

This assumes, as a node does, that the monotonic clock runs. A machine that was suspended, and wakes with both clocks behind, is like a new client until it has next seen a recent block.

**What is left.** Take two runs of a new client, whose second and third nodes are dead.

1. Its clock is right and says T. The first node is honest, and the chain is at T.
2. Its clock says T, and the chain is at T + D. The first node sends what it sent in the first run, at the same pace. Those blocks are all true.

The client reads the same clocks and gets the same bytes in both, because nothing that it can check depends on its request: a header has neither a post's signature nor a reader's nonce. So it does the same in both. In the first it must answer, and in the second that answer is old by D.
It need not even be told that the nodes are dead, since up to any time limit they may as well be slow. Three tests set the limits: `TestOneNodeOfThreeIsEnoughForAFreshLatestBlock` (3 s), `TestAPauseOfTheChainDoesNotSendPostsToAFrozenNode` (1 s with two nodes) and `TestNodesThatWereOverloadedAndThenDieAreLeft`.

So no rule in the client can mend the rest, short of giving up on one node of three. That holds only for the API as it is. A node could pass a client's nonce to the validators in an [inquiry](../../docs/protocol.md#inquiries), and show the client their signed answers. That takes a new route and a new signed form, and has not been tried.
To post a random blob would prove the date too, but would put bytes into the rollup's namespace that it never sent.

**Cost.** The registry can be neither read nor changed unless more than half of the client's nodes are current. With fewer, name only those that are.
`Latest` takes 2 s with half of the nodes or more down, where it took about 1. So do other calls, if one of those nodes is silent.
A client that is in use makes one more request to each node every 5 s, and `barge post` one to each node. While half or more give no block, it asks those about once a second.
If the validators' clocks were ahead by more than the retry window and their correction is hidden in a longer stall, a client that saw those blocks refuses receipts until more than half of its nodes answer.
