# A node makes a restored signer forget its mark

- **Bug:** 2108
- **State:** open
- **Found by:** a model that tested signing
- **Tests:** `TestNoNodeMakesARestoredSignerForgetItsMark`

**How it shows.** A signer precommits a block, and its home is put back without a reboot. A node that was taken over says that its wait ended at height 1. It then gets a precommit for another block in the same round. Without that request the mark prevents it.

**Cause.** `Prove` drops all marked positions above the height that the node names.

**Suggested fix, untried.** Drop marked positions, or lower a floor, only after `barge recover` on the signer's home.
