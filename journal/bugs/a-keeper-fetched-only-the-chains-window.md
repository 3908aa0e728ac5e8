# A node with storage.keep and a new disk did not fetch what it was to keep

- **Bug:** 63
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestAnEmptyDiskWaitsForItsContactsAndBeginsWhereTheOldestDoes`, `TestANodeFetchesItsOwnWindowFromAnArchiveAndNoMore`, `TestValidatorsThatNeverAnswerCostAKeeperOneTour`

**How it showed.** Two such nodes had their disks replaced one after the other. Each jumped to the edge of the chain's window, and the older blobs were then gone from every node.

**Cause.** A node took the freshest edge that any peer offered, whatever its own window, and did not wait for its contacts.

**Fix.** A node takes the edge of its own window, or else the oldest among its contacts. Before it settles for less than its window, each follower among its contacts must have answered, and each validator must have answered or been visited once. One that rebuilds its index says so, and has not answered.

**Cost.** Such a node does not start on an empty disk while a follower among its contacts is down; its status names that contact. With 120 validators of which one is down, it starts 75 s later. A validator that is down during that tour is not waited for. A faulty contact that offers old blocks and then stops leaves the node waiting, as a twin that dies does. New fields in `SyncRequest` and `SyncReply`.
