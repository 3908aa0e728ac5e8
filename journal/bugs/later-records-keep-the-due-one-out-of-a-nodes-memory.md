# Later records keep the due one out of a node's memory

- **Bug:** 10503
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestLaterRecordsLeaveTheDueOneRoomInANodesMemory`

**How it showed.** Over 28 MiB of large records were in flight over HTTP at one node, and record 1 came last. It got 429 on all of 56 tries in 70 s, on an idle chain. The sender obeyed `Retry-After`, which the 429 has and the 504 of the later records lacks.

**Cause.** A request keeps its whole body's memory while its manifest waits behind the gap. `reserveOfLarge` does not know which record is due, and the fair pool never evicts for the same caller.

**Fix.** That of [bug 10701](later-records-keep-the-due-one-out-of-a-proxy.md): an earlier record takes the memory of its own sender's later ones. They get 503 and not 429, since they have left the node.

**Rejected.** To free the bytes once the pieces are committed, since a later pass may need them again.
