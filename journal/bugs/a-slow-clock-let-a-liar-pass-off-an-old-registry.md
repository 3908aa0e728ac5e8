# A client's slow clock let a liar pass off an old registry

- **Bug:** 242
- **State:** fixed
- **Found by:** an independent review of the fix of bug 162
- **Tests:** `TestASlowClockLetsNoLiarPassOffAnOldRegistry`, `TestASlowClockLetsNoLiarPassOffAnOldBlockAsTheLatest`, `TestASlowClockLetsNoLiarSettleAPostWithAnExpiredReceipt`, `TestASlowClockLetsNoLiarPassOffAnOldReceiptAsTheNewest`, `TestASlowClockLetsNoLiarSettleAPostWhileTheOthersCannotCommit`, `TestAClientThatHasOnceHeardAnHonestNodeKeepsTheChainsDate`, `TestALiarWhoAnswersLateDoesNotPutTheDateBack`, `TestAClientForgetsADateThatTheChainHasTakenBack`, `TestASlowClockLetsNoLiarFoolAClientThatHasNeverHeardAnotherNode`, `TestASlowClockLetsNoMajorityOfLiarsSettleAPostWithAnExpiredReceipt`, `TestATestimonyProvesOnlyTheLatestBlockAndOnlyForItsNonce`, `TestEachClientGetsAQuorumsHeadsForItsOwnNonceAndNoneOfAMadeUpEra`, `TestEveryNodeProvesItsLatestBlockToAClientWhoseOthersAreDead`

**How it showed.** The client's clock was a minute slow, and its two honest nodes took a second to answer. The third replayed a registry that had been replaced 30 s before, and was believed.

**Cause.** One node's answer was enough if its block was dated after the call began, by the client's clock.

**Fix.** The registry always needs more than half of the nodes.

`Latest` and posts are meant to work with one node of three, so they need to know how late it is. The client no longer takes that from its clock alone (`client/date.go`):

- A certified block that is dated T shows that it is T at least. The client carries the latest such date forward on its monotonic clock. No liar can put that date ahead, and one recent block from any node makes it right from then on.
- While a post, a stream or a lookup of a receipt is under way, all nodes are asked for their latest block, every 5 s for all calls together. Of a node that cannot commit the client takes the last block that it has.
- The date goes back if two blocks prove that the chain's was set back, or if more than half of the nodes have no block as late. Otherwise a client would refuse true receipts after the validators' clocks were corrected.

That left a client which no honest node had ever answered. A liar could replay an earlier hour to it, since nothing that the client could check depended on its request.
So now something does (`client/testimony.go`). The client draws a nonce, and a node puts that into its next [inquiry](../../docs/reads.md). It returns its latest block with a quorum's signed heads, none of which is beyond that block.
Any block that had been committed before has an honest signer in that quorum, so this *testimony* proves the block to be the latest. All nodes are asked for one, and one is enough.

- A post or a lookup takes a receipt only with a testimony from at most 10 s before the call, however many nodes agree. Its block dates the receipt, and only a later testimony puts that date back.
- `Latest` takes the word of more than half of the nodes, as before, or else a testimony from after the call began. No clock has a part in it.

The date is as old as the testimony's block was on arrival, which a liar can put off by a read's timeout of 11 s. A receipt is allowed a minute more than the retry window anyway, except where the retention is no longer than those two.
This assumes, as a node does, that the monotonic clock runs.

**Cost.** The registry can be neither read nor changed unless more than half of the client's nodes are current. With fewer, name only those that are.
`Latest` takes half a second and an inquiry with half of the nodes or more down.
A client's first post, and one after 10 s without any, returns only once an inquiry has ended. That runs beside the post, and can take up to 2 s longer at a follower whose validators are all busy with other inquiries. If the chain loses its quorum just then, the post stays pending although it is saved. So it does [on a very slow network](a-slow-inquiry-leaves-a-saved-post-pending.md).
A client that keeps posting makes each of its nodes inquire every 5 s. With many such clients every validator is at its limit of one inquiry a second, which strangers could already bring about by reads of what does not exist. At 120 validators that is 120 signatures and 120 checks a second each; it has not been measured.
At the eager pace, runs of `barge post` that follow each other take 1.0 s each instead of 0.2 to 0.3, since each needs an inquiry.
One more route, and 8 more bytes in a head.
A client that is in use makes one more request to each node every 5 s, and `barge post` one to each node. While half or more give no block, it asks those about once a second.
If the validators' clocks were ahead by more than the retry window and their correction is hidden in a longer stall, a client that saw those blocks refuses receipts until more than half of its nodes answer.
