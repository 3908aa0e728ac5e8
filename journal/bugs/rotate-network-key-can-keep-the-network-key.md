# `rotate --network-key` can keep the network key

- **Bug:** 2007
- **State:** open
- **Found by:** a model that tested charters
- **Tests:** `TestRotateSucceedsOnlyOnceTheNetworkKeyIsReplaced`

**How it shows.** A routine rotation waits for its turn, which can take 17 minutes. After a break-in the operator runs `barge charter rotate --network-key`. It exits with 0, and the network key is the same.

**Cause.** A second run only waits for the rotation on record, and looks only at the voting key.

**Suggested fix, untried.** With the flag, go on until the network key has changed too, or fail.
