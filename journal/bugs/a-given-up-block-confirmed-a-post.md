# A block that was given up confirmed a post

- **Bug:** 311
- **State:** partly fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestNoNodeCanPassOffABlockThatWasGivenUp`, `TestOfTwoBranchesFromBeforeAnOrderOnlyTheChosenOneIsRead`, `TestANodeThatIsNotLiveRepeatsAReceiptOnlyOnceItIsConfirmed`, `TestAClientThatIsToldOfAnOrderNeedsNoNodeThatHasIt`, `TestAClientThatLearnsOfAnOrderFromNobodyBelievesNoBlockThatWasGivenUp`
- **Known issue:** After the operator has given blocks up, a node that kept them can pass them off to a client that has not learnt of the order: one that was not given `--settled-through` or `Config.Era`, and to which no node has shown a block made since. A call waits for that until more than half of the nodes say that they are live (which is good for 10 s), or each has answered or cannot be reached, and for 2 s at most. Having validators sign a client's nonce is untried.

**How it showed.** The operator gave blocks up and overlooked a follower that was cut off. A rollup posted its lost frame again, as the runbook says, with that follower first among its three nodes. `barge post` exited with 0 and the lost block's receipt, and all validators said 404. `barge get` of that place gave the lost bytes. A liar can do the same at will.

**Cause.** A certificate is valid for ever, and the client did not look at its era. And a node that was not live answered a repeat from its store.

**Fix.** A node that is not live answers a repeat only after an inquiry.

The client learns the era from the latest blocks that it asks all nodes for since [bug 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md), or is told it. It believes no block before the others have had their turn to show a later era (`client/date.go`, and [bug 317](a-failed-round-of-asking-was-trusted.md)).
A block of an earlier era is refused if the latest era has a block at or below its height. Otherwise it may be of either branch, since they can part far below the named block, and must be proved ([bug 315](a-vote-stood-in-for-the-proof-that-a-block-was-kept.md)).
A stream checks the last of each 32 such blocks before it yields them. `Latest` and the registry prefer a later era to a greater height.

**What is left.** Take a client that is told of no order, whose second and third nodes are dead, and whose first shows block 8. In one run there was no order, and it must answer. In the other, block 8 was given up. With the answers that nodes give today, it sees the same in both.
That does not show that no fix is possible. A node could pass on a quorum's signatures of the client's nonce, as a follower's inquiry gets them. That is untried, and no block could then be read in a stall.
The same goes for a client most of whose nodes lack the order and say that they are live, since it waits for no other. Nothing on the chain shows an order before the first block after it.
A live majority is trusted for 10 s, which assumes that no operator takes a live chain through an order to its next block in less.
A node that lacks the order and is cut off also still serves its blocks to plain HTTP readers, as the runbook says.

**Cost.** A repeat at a node that says that it cannot commit gets 503, and so does one at any other that is not live, unless a quorum answers its inquiry. A read of the receipt gets 503 there too. So in an outage a client learns its receipt only once the chain moves, which is less than P2 says.
A node that hears no quorum cannot tell an outage from having been overlooked. Hearing a third of the power would show it only if none of those lies, and was not tried.
One more field in a 410, and one more setting. A read of a block, a receipt or a payload takes one more round trip if the client has been idle for 10 s. Bugs 315 and 317 have the other costs.
