# A rehearsal locked a user out of the real chain

- **Bug:** 13420
- **State:** fixed
- **Found by:** a model that tested the changed defaults
- **Tests:** `TestARehearsalOnACopyLeavesTheRealChainReadable`, `TestANodeThatIsAddedInheritsTheDefaultCheckpoint`

**How it showed.** An order was rehearsed on a copy of the chain, on another machine. After one `barge get` there without `--genesis`, that user's reads and posts at the real chain exited with 5. No release had the bug.

**Cause.** The [default checkpoint](a-client-without-a-checkpoint-forgot-its-charters.md) was named by the genesis alone, which a copy shares. So it held the real chain to the rehearsal's order.

**Fix.** Each node's address has its own file. A client reads those of all its nodes, and writes what it knows to each, so a node that joins the list inherits it.

**Rejected.** To keep only charters would fail after a rehearsed charter in the same way. To heed `$BARGE_CHECKPOINT` without `--genesis` would stop a script that uses it for another chain.

**Limit.** A run whose nodes are all new is a first run. A rehearsal at the real nodes' URLs, or in one list with them, still shares their files, and the error does not name those.

**Cost.** One small file for each node.
