# `rotate --network-key` can keep the network key

- **Bug:** 2007
- **State:** fixed
- **Found by:** a model that tested charters
- **Tests:** `TestRotateSucceedsOnlyOnceTheNetworkKeyIsReplaced`

**How it showed.** A routine rotation waits for its turn, which can take 17 minutes. After a break-in the operator runs `barge charter rotate --network-key`. It exits with 0, and the network key is the same.

**Cause.** A second run only waits for the rotation on record, and looks only at the voting key.

**Fix.** If the rotation under way keeps the network key, the command makes another.

**Cost.** That waits for 1,024 more heights, which can outlast the default `--timeout`. The command then fails, and says to run it again.
