# A node with storage.keep and a new disk did not fetch what it was to keep

- **Bug:** 63
- **State:** partly fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestAnEmptyDiskWaitsForItsContactsAndBeginsWhereTheOldestDoes`, `TestANodeFetchesItsOwnWindowFromAnArchiveAndNoMore`, `TestValidatorsThatNeverAnswerCostAKeeperOneTour`, `TestAContactThatSendsOldBlocksAndStopsDoesNotStopAKeeper`
- **Known issue:** A node with `storage.keep` or a late archive, on an empty disk, waits only briefly for a validator that is down, and if it is a validator itself for any contact, unless that contact is marked `twin = true`. It then misses older blobs that only that contact has. And a faulty contact that sends it old blocks and then stops keeps it waiting, until its operator removes that contact and empties the disk again.

**How it showed.** Two such nodes had their disks replaced one after the other. Each jumped to the edge of the chain's window, and the older blobs were then gone from every node.

**Cause.** A node took the freshest edge that any peer offered, whatever its own window, and did not wait for its contacts.

**Fix.** A node takes the edge of its own window, or else the oldest among its contacts. Before it settles for less than its window, it waits until each contact has answered, or for one tour of them. A follower waits for other followers without end. One that rebuilds its index says so, and counts as one that is down. With 8 validators or fewer a tour takes only 5 s.

**Cost.** Such a follower does not start on an empty disk while a follower among its contacts is down; its status names that contact. With 120 validators of which one is down, it starts 75 s later. New fields in `SyncRequest` and `SyncReply`.

**What is left.** This fix also made a node jump over what its twin was sending it (bug 120), and let an honest contact that is behind stop it (121). A twin that is away for a moment is bug 122. A third of the validators may never answer, so none can be waited for unless the operator names it. A contact that stops cannot be told from a twin that has died, whose blocks this node may be the last to hold, so it waits rather than drop them. Both would end if a store could hold two ranges, or take older blocks later. Promise 3 allows neither.
