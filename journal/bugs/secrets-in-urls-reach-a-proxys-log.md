# Secrets in URLs reach a proxy's log

- **Bug:** 3009
- **State:** open
- **Found by:** a model that tested the programs
- **Tests:** `TestNoSecretInAURLIsPrinted`

**How it shows.** With `endpoint=http://ID:SECRET@HOST`, the bucket's key was in the first line of the log. With `--node http://TOKEN@HOST`, the token was logged when the node failed. `barge status` and `barge post` printed it too.

**Cause.** Only the bucket's outer URL is checked for a user, and the flag is logged as it was given. Go masks only a password in its errors.

**Suggested fix, untried.** Refuse a user in the endpoint. Move a node's credentials into a header when its URL is parsed.
