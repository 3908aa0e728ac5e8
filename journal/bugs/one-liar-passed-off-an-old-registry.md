# One lying node of three passed off an old registry

- **Bug:** 9
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestNoNodeCanPassOffAnOldRegistryOrBlockAsTheLatest`, `TestOneNodeOfThreeIsEnoughForAFreshLatestBlock`

**How it showed.** A node that replayed its old answers made `barge namespace apply` and `set` report changes that were not in force, and kept its own ticket from being revoked. A tester of the clients later showed the same with no liar, through a follower that had just been cut off.

**Cause.** The client took any certified block as the latest. It then took an old commit of the same deterministic signature for its own change.

**Fix.** `Client.Latest` asks every node, and returns the highest block once more than half have answered. With fewer it waits for a block that is dated after the call began. The registry must be borne out by a block that is at least that high.

**Cost.** One request to each node for the latest block or the registry. If most nodes are down, about two more seconds, and the client's clock must then be right.
