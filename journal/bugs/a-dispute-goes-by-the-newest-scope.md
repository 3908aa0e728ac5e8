# A dispute goes by the newest scope

- **Bug:** 7522
- **State:** fixed
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestABatchFromBeforeAMoveIsNotDeniedInADispute`

**How it showed.** With two scopes, a host served a batch from before the move, but called its certificate invalid in a dispute, and proved no read of it.

**Cause.** The calls for proofs name neither the batch nor the contract, so they went by the newest scope.

**Fix.** A read is proved at any height, since no contract asks for it there. A claim of validity is made only if all the scopes agree, or `&prover=` names the one whose contract is in the prover. Otherwise the call fails, and asks for that.
Going by the oldest was rejected: once the new contract is installed, a poster could publish an old certificate, and every honest claim about it would be refused.

**Cost.** A rollup with several scopes keeps `prover` up to date in its challengers' URLs. Without it, a dispute about a certificate from between two first heights waits for it.
