# A lagging follower refuses posts until it has passed a change

- **Bug:** 12960
- **State:** partly fixed
- **Found by:** a model that fixed 10906
- **Tests:** `TestALaggingFollowerTakesPostsWhileACharterIsPending`, `TestALaggingFollowerTakesPostsWhileARegistryIsPending`, `TestTheHeadPassesAnAnnouncementAndIsNoProofOfIt`

**How it showed.** It is what the fix of [10906](a-charter-makes-a-lagging-follower-refuse-every-post.md) has left. A follower with 7 Mbit/s was 12 s behind a chain of 1.2 MB/s when a charter was proposed. It answered posts with 503 for 35 s, and then gave receipts again within a second, although it was 32 s behind by then.

**Cause.** The head passed no header that has a document, or a pending charter or registry. So it stood still until the tip had passed the change. The refusals come at once, and a client that has another node loses nothing.

**Fix, for charters.** The head passes any header whose charters the node knows. It learns those from its peers' links, without their blocks, and a header names the next charter 64 blocks before it begins. So no superseded charter can certify a header of the line. The next replica takes the headers over, and goes on from them.

The node's word that it is current still waits for the blocks of a change, since proposals and approvals are in their bytes. So do testimonies there, and with them the Go client's proof of a receipt if it has no other node.

**What is left.** A change of the registry still stops the head. The API refuses a writer for good by the tip's registry once the head is current, and the shares, the swarm and the revocations go by it too. Each would have to say which of two registries it means, and a mistake there is a wrong answer, where this is a 503. That was not tried.
