# A block that was given up confirmed a post

- **Bug:** 311
- **State:** partly fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestNoNodeCanPassOffABlockThatWasGivenUp`, `TestOfTwoBranchesFromBeforeAnOrderOnlyTheChosenOneIsRead`, `TestANodeThatIsNotLiveRepeatsAReceiptOnlyOnceItIsConfirmed`, `TestAClientThatIsToldOfAnOrderNeedsNoNodeThatHasIt`, `TestAClientThatLearnsOfAnOrderFromNobodyBelievesNoBlockThatWasGivenUp`
- **Known issue:** After the operator has given blocks up, a node that kept them can pass them off to a client that has not learnt of the order: one that was not given `--settled-through` or `Config.Era`, and to which no node has shown a block made since, within 2 s of being asked. No fix is possible while one node of three is enough for a read.

**How it showed.** The operator gave blocks up and overlooked a follower that was cut off. A rollup posted its lost frame again, as the runbook says, with that follower first among its three nodes. `barge post` exited with 0 and the lost block's receipt, and all validators said 404. `barge get` of that place gave the lost bytes. A liar can do the same at will.

**Cause.** A certificate is valid for ever, and the client did not look at its era. And a node that was not live answered a repeat from its store.

**Fix.** A node that is not live answers a repeat only after an inquiry.

The client learns the era from the latest blocks that it asks all nodes for since [bug 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md), or is told it. It believes no block before the others have had their turn to show a later era, within the last 10 s (`client/era.go`).
A block of an earlier era is refused if the latest era has a block at or below its height. Otherwise it may be of either branch, since they can part far below the named block, and stands only if more than half of the nodes have that hash there. A 410 for a block names its hash, so an archive's old blocks can still be read.
A stream checks the last of each 32 such blocks before it yields them. `Latest` and the registry prefer a later era to a greater height.

**What is left.** Take a client that is told of no order, whose second and third nodes are dead, and whose first shows block 8. In one run there was no order, and it must answer. In the other, block 8 was given up. It sees the same in both.
Likewise nothing on the chain shows an order before the first block after it. The 10 s assume that no operator stops, orders and restarts every node in less.
A node that lacks the order and is cut off also still serves its blocks to plain HTTP readers, as the runbook says.

**Cost.** A repeat at a node that is not live gets 503 unless a quorum answers, so in an outage it no longer gets its receipt. One more field in a 410, and one more setting.
A read of a block, a receipt or a payload takes one more round trip if the client has been idle for 10 s, and 2 s if half of its nodes or more are down. After an order, each block from before it costs a request to every node, or one for 32 in a stream, and cannot be read unless more than half of the nodes answer.
