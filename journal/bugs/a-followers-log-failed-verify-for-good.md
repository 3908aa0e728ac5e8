# A follower's damaged signing log failed `barge verify` for good

- **Bug:** 323
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestCommandLine`, in `verify.txt`

**How it showed.** After one flipped bit the command said to start the node, and said so again after every run.

**Cause.** Only a validator's signer rewrites the log.

**Fix.** The command calls a follower's log unused, and does not judge it.

**Cost.** None.
