# `barge contract handover` sticks to a void charter

- **Bug:** 2707
- **State:** open
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestTheHandoverCommandDropsAVoidCharterFromItsCheckpoint`

**How it shows.** The command was run for charter 1. An order undid that charter, and another charter 1 began. The command then exited with 5 each time. It worked with another checkpoint file.

**Cause.** It asks the nodes for no charter or order if the checkpoint has a charter of that number. `Client.Handover` does not look for an order either.

**Suggested fix, untried.** Call `Testified` first, as `barge contract start` does.
