# A node sets its signer's floor to any height

- **Bug:** 2112
- **State:** open
- **Found by:** a model that tested signing
- **Tests:** `TestNoNodeRaisesItsSignersFloorFarBeyondTheChain`

**How it shows.** A node that was taken over sends its signer a floor of 2^60. When the true node returns, it reports that its record was lost, and that it signs nothing through that height. Only `barge recover` ends it.

**Cause.** The server checks that a commit leads to each entry's height, but a floor counts as having none.

**Suggested fix, untried.** Hold a floor to the same rule, and have the node show its highest commit with it.
