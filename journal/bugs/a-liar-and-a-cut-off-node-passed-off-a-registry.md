# A liar and a node that was just cut off passed off a replaced registry

- **Bug:** 162
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestALiarAndANodeThatWasJustCutOffPassOffNoOldRegistry`

**How it showed.** Of a client's three nodes one replayed old answers, and one had been cut off for under 4 s. `barge namespace list` showed a writer who had been removed. On a fast chain `namespace set` took an earlier, equal change for its own.

**Cause.** The client took the registry from one node, if that fitted the latest block of more than half. A node gives its latest block without an inquiry, so the liar and the cut-off node were that majority.

**Fix.** More than half must give the registry itself, which an honest node does only once it is current. The newest counts. A block that was dated after the call began also did, until [bug 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md).

**Cost.** Each read or change of the registry causes an inquiry at every node of the client, and waits for more than half of them.
