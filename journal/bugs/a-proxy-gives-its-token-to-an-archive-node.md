# A proxy gives the rollup's token to somebody else's archive node

- **Bug:** 3123
- **State:** fixed
- **Found by:** a model that used the system by its documents
- **Tests:** `TestAnArchiveNodeThatFillsAGapGetsNoToken`

**How it showed.** An archive was added as a `--node` to fill a gap, as the guide says. When the rollup's own follower restarted, the archive was sent a post with `$BARGE_TOKEN`. A put with that copy succeeded at the follower.

**Cause.** `barge proxy` has only one kind of node, and the client gives each the token. A change of the registry sends it needlessly too.

**Fix.** `barge proxy --archive-node` names a node that is only read from, and the guide uses it. The client sends its token only with blobs, and no longer with a registry, a charter's note or a resumption.

**Cost.** None.
