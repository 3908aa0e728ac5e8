# An ordered namespace stopped older nodes

- **Bug:** 10304
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestOrderedNamespacesBeginWithVersion4`, `TestNoRowWithAMarkIsCommittedBeforeVersion4`, `TestWhatAHeaderOfVersion3MayState`, `TestTheChainsEncodingsArePinnedToTheirVersion`

**How it showed.** Three validators of four had been upgraded from `5fd37a32`, and the operator ordered a namespace. The old nodes then exited at each start, and blamed the quorum.

**Cause.** Version 3 had gained ordered registries, marks and positions after its release.

**Fix.** Those are [version 4](../version-4.md). Under version 3 a header may have no mark and no positions, and a row no mark, even on a blob that the header skips.

**Cost.** An older chain needs a charter before it can order a namespace.
