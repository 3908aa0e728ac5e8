# A crash lost attestations for good after validators were replaced

- **Bug:** 2702
- **State:** fixed
- **Found by:** a model that tested the rollups' proofs
- **Tests:** `TestAPowerCutTakesNoAttestationOfACharterThatEnds`, `TestAnAttestationThatCannotBeSignedAgainIsNotServedUntilItIsWritten`

**How it showed.** Two of four validators were replaced and shut down. The others were killed. No node ever served the attestation of a block from before the change again, though all had.

**Cause.** Up to 128 attestations waited in memory, and none was ever synced, because they "can be signed again". That is false once a third of their charter has left.

**Fix.** Every write of attestations is synced. Once a charter has a successor, even a pending one, its attestations are written before a client gets them, and those that waited are written at the next tick. A write that fails is tried again.

**Cost.** Two syncs for 128 blocks, and two for each of a charter's last 64 blocks, off the path of consensus. A node that cannot write answers 503 for those attestations.
