# A failed round of asking was trusted for 10 s

- **Bug:** 317
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 311
- **Tests:** `TestAFailedRoundOfAskingServesNoLaterCall`

**How it showed.** A running client read once near the end of the outage for an order. The validators came back and committed, and it gave an overlooked follower's lost bytes for 8 s more, without asking them.

**Cause.** After waiting in vain for a majority, the client let all calls go by what it knew for 10 s, so that they would not each wait for nodes that were down.

**Fix.** Only a live majority serves later calls. Without one, each call has every node asked anew, and waits until each has answered or cannot be reached, for 2 s from its start at most.

**Cost.** While no majority is live, a client in use asks each node for its last block twice a second, and again when a call begins. If a node is silent then, each read of a block takes 2 s, or 1 s with two nodes.
