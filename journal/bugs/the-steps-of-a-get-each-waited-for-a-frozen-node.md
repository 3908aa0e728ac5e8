# In a stall, each step of `barge get` waited for a frozen node

- **Bug:** 435
- **State:** fixed
- **Found by:** a tester of the promises, with real processes
- **Tests:** `TestInAStallAFrozenNodeCostsAllStepsOfAGetLessThanThreeSeconds`, `TestALateReadIsNoPartOfOneCall`

**How it showed.** With no quorum, and the first of its three nodes frozen, `barge get` of a payload took 3.4 s. Without `--genesis` it took 3.1 s, and a read by place 3.0 s. A failed node may cost less than 3 s. With the second or third node frozen, each took 2.1 s at most.

**Cause.** In a stall a call that believes a block gives a silent node 2 s from its start to show a later era. The command's earlier step had by then lost its own time at that node: 1.3 s to read the manifest, or 1 s to get the genesis.

**Fix.** The command's reads are one call (`Client.AsOneCall`), so the 2 s run beside the first of them. A read that begins over 5 s later is a call of its own, since an order may have come between. Nothing can be checked before the genesis is known, so for that the next node is asked after half a second. The same reads now take 2.1 s with `--genesis`, and 2.6 s without.

**Cost.** `barge get` of a blob asks each node for its last block, though it may not need it. Without `--genesis`, a command may take the genesis from the second node, and stay there, if the first needs over half a second.
