# `barge signer init` left a mark that later proved an old record

- **Bug:** 2101
- **State:** fixed
- **Found by:** a model that tested the signing record
- **Tests:** `TestAMarkThatIsLeftBehindProvesNothing`

**How it showed.** Three validators were backed up and given signers. When the backups were restored, their starts counted as proved, and they forked the chain.

**Cause.** The command looked for the mark in its own folder, and the unit's is `/run/barge`. A run by hand between two under systemd left the same stale mark.

**Fix.** A node with a signer voids its mark in each run, before anything is signed. Whoever opens a record voids the validator's other marks, in its own folder and both usual ones, and the command voids the node's in the same three. A void mark keeps its positions.
A signer's mark has a name of its own, or a node on the same machine would void it. A signer takes over the one that an earlier release has left.
A run cannot find a mark in a folder that only another run was told of. That is like a home that has moved to another machine.

**Cost.** None.
