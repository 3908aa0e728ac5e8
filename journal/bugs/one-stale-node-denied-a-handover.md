# One stale node denied a hand-over

- **Bug:** 6102
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestOneStaleNodeDeniesNoHandover`

**How it showed.** One node of three had missed a charter, and answered first. `barge contract handover 1` said that there was no such charter.

**Cause.** The command took one node's links for all that there are.

**Fix.** It goes by a testimony.

**Cost.** It waits while the chain has no quorum.
