# The asking of the nodes ended with the call that ran it

- **Bug:** 319
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 317
- **Tests:** `TestTheAskingOfTheNodesLastsUntilTheLastOfOverlappingCallsEnds`

**How it showed.** A shared client began a read every 25 ms, and two of its three nodes were 150 ms away. Once those had been frozen for 14 s, every read took 2 s for good, with all three live. After an order, such a client went on giving an overlooked follower's lost bytes.

**Cause.** One call asked the nodes for their last block on behalf of all, under its own context, and then handed over to the oldest one that waited. That was about to end too. So each request was broken off after the gap between two calls, before a distant node could answer, and every call waited its full time in vain.

**Fix.** The calls that want the nodes asked are counted (`client/date.go`). The first starts the asking, and it ends when the last has returned. An idle client sends nothing and runs no goroutine for it.

**Cost.** While calls overlap, a request that gets no answer is repeated only after a read's time limit, as it already was during one long call.
