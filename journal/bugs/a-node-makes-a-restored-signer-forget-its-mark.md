# A node makes a restored signer forget its mark

- **Bug:** 2108
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestNoNodeMakesARestoredSignerForgetItsMark`, `TestNoRequestsBreakASignersPromises`, `TestOnlyItsOwnOperatorLowersASignersFloor`

**How it showed.** A signer precommits a block, and its home is put back without a reboot. A node that was taken over says that its wait ended at height 1. It then gets a precommit for another block in the same round. Without that request the mark prevents it.

**Cause.** `Prove` drops all marked positions above the height that the node names.

**Fix.** A signer that was put back holds itself to its mark. It votes at no height below the mark's last, at none whose lock it has lost unless it is shown a polka as late, and not at all if the mark is of a later era. When the node ends its wait, that becomes a floor in the record. Only `barge recover` on the signer's own home lowers a floor or takes anything from the mark.
The first design dropped the marked positions once the floor was written. A second restore would then have lost both.

**Cost.** If `barge resume` gives up a block that a restored signer had precommitted, that validator sits the height out, unless `barge recover` is run on both homes.
