# A node with storage.keep and a new disk did not fetch what it was to keep

- **Bug:** 63
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestANodeFetchesItsOwnWindowFromAnArchiveAndNoMore`, `TestAnEmptyDiskGetsTheOldestBlocksThatAnyPeerHasWheneverThatComes`, `TestAContactThatSendsOldBlocksAndStopsDoesNotStopAKeeper`, `TestAKeeperLosesNothingInAFastForwardAndFillsInWhatItSkipped`, `TestAKeeperCallsABlockThatItSkippedExpiredOnlyOnceNoContactHasIt`, `TestTwoKeepersRefillEachOther`

**How it showed.** Two such nodes had their disks replaced one after the other. Each jumped to the edge of the chain's window, and the older blobs were then gone from every node.

**Cause.** A store held one range of blocks. So a node had to choose once where that began, and it took the freshest edge that any peer offered.

**What was tried first.** The node waited for its contacts, and took the oldest edge among them. Each wait then needed a rule for when to end it, and each rule either missed blobs for good or stood still:
bugs 108, 120, 121, 122, 125, 167 and 168. No such rule can be right, since a contact that is silent cannot be told from one that is about to answer.

**Fix.** There is no choice any more. A keeper catches up as any node does, and its jump gives up nothing. The blocks before the jump are its [older blocks](../../internal/storage/store/doc.go):
the store keeps those that it held, and takes those that it skipped at any later time, from any peer. The node goes on asking for them for as long as they are inside its window.
It answers 503 for one that it lacks, and 410 only once every contact has said that it lacks it too. All the waits are gone. The range of promise 3 is as it was, and the older blocks lie below it.

**Cost.**

- A keeper's `earliest_height` now moves with every jump, even if a twin has all that it skipped. It serves the older blocks all the same, and its status counts those that it lacks.
- Older blocks come from one peer, one reply at a time, where catching up has up to twelve under way. Not measured.
- While any contact is down, blocks that no node has any more get 503 and not 410.
- While blocks are missing, each peer is asked again after 10 s, which doubles up to an hour, and its answer is up to 1.3 MB. For an archive that began late this goes on for good.
- A rebuild of the index passes over the skipped heights twice more. Not measured.
- Sixteen bytes more in each entry of the catalog, a new kind of file, and `older` in the status.
