# Without a genesis, one node of several chose the chain

- **Bug:** 7265
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestWithoutAGenesisOneNodeOfSeveralDoesNotChooseTheChain`

**How it showed.** `barge get` had three nodes and no `--genesis`. The first gave the genesis of a chain of its own, and the command printed that chain's blob.

**Cause.** It took the genesis of the first node that answered.

**Fix.** It asks all, and takes that of more than half. Failing that, those that answer promptly must agree, or it asks for `--genesis`. Demanding that flag always would break the documented commands.

**Cost.** One request to each node. A node that answers alone is still believed, since nothing else then names the chain.
