# A block that was given up confirmed a post

- **Bug:** 311
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestNoNodeCanPassOffABlockThatWasGivenUp`, `TestOfTwoBranchesFromBeforeAnOrderOnlyTheChosenOneIsRead`, `TestANodeThatIsNotLiveRepeatsAReceiptOnlyOnceItIsConfirmed`, `TestAClientThatIsToldOfAnOrderNeedsNoNodeThatHasIt`, `TestAClientThatLearnsOfAnOrderFromNobodyBelievesNoBlockThatWasGivenUp`, `TestNoBlockThatWasGivenUpConfirmsAPostWhateverTheNodesSay`, `TestAReceiptIsCheckedAgainstTheEraThatItsTestimonyShows`, `TestOneNodeOfThreeIsEnoughForAReadWhileTheValidatorsAnswer`, `TestAReadDoesNotWaitForASlowRound`, `TestAClientMostOfWhoseNodesLackTheOrderBelievesNoBlockThatWasGivenUp`, `TestNoReadByHeightRestsOnTheNodesAlone`, `TestAStreamYieldsNoBlockThatWasGivenUpWhileItsReaderWasBusy`, `TestAStaleReadCanGiveABlockThatWasGivenUp`

**How it showed.** The operator gave blocks up and overlooked a follower that was cut off. A rollup posted its lost frame again, as the runbook says, with that follower first among its three nodes. `barge post` exited with 0 and the lost block's receipt, and all validators said 404. `barge get` of that place gave the lost bytes. A liar can do the same at will.

**Cause.** A certificate is valid for ever, and the client did not look at its era. And a node that was not live answered a repeat from its store.

**Fix.** A node that is not live answers a repeat only after an inquiry.

The client learns the era from the latest blocks that it asks all nodes for since [bug 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md), or is told it. It believes no block before the others have had their turn to show a later era (`client/date.go`, and [bug 317](a-failed-round-of-asking-was-trusted.md)).
A block of an earlier era is refused if the latest era has a block at or below its height. Otherwise it may be of either branch, since they can part far below the named block, and must be proved ([bug 315](a-vote-stood-in-for-the-proof-that-a-block-was-kept.md)).
A stream checks the last of each 32 such blocks before it yields them. `Latest` and the registry prefer a later era to a greater height.

That still believed one node once the others were dead or had had their 2 s. Now each head of a [testimony](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) names its signer's era, so no quorum testifies to a block from before an order that has been carried out.
A receipt always needs a testimony. Any other block at first needed one only if no more than half of the nodes had shown their last block.

**Why that was called the limit.** Take two runs of a client that is told of no order. Its first two nodes say that they cannot commit and show block 8, and the third is frozen.

1. The chain has lost its quorum at block 8. The client must answer within 3 s (C3, and `TestInAStallAReadWaitsOnlyForANodeThatIsSilent`), since an outage is when a rollup needs its data most.
2. Block 8 was given up, and the chain has gone on. The two nodes were overlooked, or lie.

Until the order, the second run is the first, so the two nodes can send the same bytes in both. No quorum signs anything new in the first run, so there is no evidence that the client could insist on. It does the same in both, and no fix is possible short of reading no block in a stall.
Asking a testimony of those nodes that say that they are live would not help: liars would say that they are stalled. The same holds for a client with one node. Giving it the order's number closes this.

**The last fix.** That proof assumes that a client must read by height in a stall. It now [does so only if asked](../orders.md#reads-by-height): every block that it returns, also of a stream and with one node, needs a testimony from the last 10 s.
With `AllowStale` all of the above still holds.
A node that lacks the order and is cut off also still serves its blocks to plain HTTP readers, as the runbook says.

**Cost.** A repeat at a node that says that it cannot commit gets 503, and so does one at any other that is not live, unless a quorum answers its inquiry. A read of the receipt gets 503 there too. So in an outage a client learns its receipt only once the chain moves, which is less than P2 says.
A node that hears no quorum cannot tell an outage from having been overlooked. Hearing a third of the power would show it only if none of those lies, and was not tried.
One more field in a 410, and one more setting. A read of a block, a receipt or a payload takes one more round trip if the client has been idle for 10 s. Bugs 315 and 317 have the other costs.
While the chain has no quorum, a client reads no receipt, and no block unless it allows stale reads. Those, and a read of a payload, need more than half of its nodes to answer. `Get` of a blob by its commitment is not affected.
With a quorum and half of its nodes down, it waits for an inquiry every 10 s. Bug 242 has the other costs of a testimony.

**Checked.** A model-written second reading went through streams, `Latest`, the registry and testimonies around an order, and found no block that was given up believed by height. `GetPayload` can still name such a block as its place, as its comment says. The test fails if stale reads are the default.
