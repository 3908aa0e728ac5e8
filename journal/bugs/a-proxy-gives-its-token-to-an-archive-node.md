# A proxy gives the rollup's token to somebody else's archive node

- **Bug:** 3123
- **State:** open
- **Found by:** a model that used the system by its documents
- **Tests:** `TestAnArchiveNodeThatFillsAGapGetsNoToken`

**How it shows.** An archive was added as a `--node` to fill a gap, as the guide says. When the rollup's own follower restarted, the archive was sent a post with `$BARGE_TOKEN`. A put with that copy succeeded at the follower.

**Cause.** `barge proxy` has only one kind of node, and the client gives each the token. A change of the registry sends it needlessly too.

**Suggested fix, untried.** Add a flag for nodes that are only read from, which sets `Config.Archives`. The test must then use that. Send the token only with blobs.
