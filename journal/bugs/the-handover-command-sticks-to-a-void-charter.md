# `barge contract handover` sticks to a void charter

- **Bug:** 2707
- **State:** fixed
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestTheHandoverCommandDropsAVoidCharterFromItsCheckpoint`

**How it showed.** The command was run for charter 1. An order undid that charter, and another charter 1 began. The command then exited with 5 each time. It worked with another checkpoint file.

**Cause.** It asks the nodes for no charter or order if the checkpoint has a charter of that number. `Client.Handover` does not look for an order either.

**Fix.** The command first gets a testimony, and so the last order. The checkpoint keeps that.
A first fix asked any node for its order, so as to need no quorum. A stale node that answered first would have defeated it, as in [bug 6102](one-stale-node-denied-a-handover.md).

**Cost.** The command waits while the chain has no quorum.
