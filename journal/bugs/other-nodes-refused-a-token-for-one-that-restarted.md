# Other nodes refused a token in the name of one that was restarting

- **Bug:** 241
- **State:** fixed
- **Found by:** an independent review of package `client`
- **Tests:** `TestNoNodesRefusalOfATokenSpeaksForAnother`, `TestNoNodesShareForATokenSpeaksForAnother`

**How it showed.** Only one of a client's three nodes took its posts. While that one was down, busy or starting, a post ended at once as unauthorized, for which `barge post` exits with 6, the code for a wrong token.

**Cause.** Any refusal stood once more than half of the nodes gave it. But each node has its own tokens, and its own key to sign with.

**Fix.** A 401 or 403 for a post without a key stands only if all nodes refuse. So does a 413 for a batch that fits a block, since a token's share is each node's own too; a payload's batch is split at once instead. The client waits for a node that answers with 429, 503 or 504, or that has saved one of its posts.
For any other it ends with `ErrUnavailable`, and the command with 5, which means to try again. To wait for that one too would let a dead node hide a wrong token until the timeout.

**Cost.** With a wrong token and a node that is down, the exit code is 5 and not 6, and the message quotes the refusal. A node that keeps saying 503, or one that has served the client and is now down, holds up the refusal of a wrong token until the timeout.
