# A node claims that a certificate of a void era is valid

- **Bug:** 2705
- **State:** fixed
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestANodeCallsACertificateOfAVoidEraInvalid`

**How it showed.** A batch was stored after one order, and a second order returned to the first branch. The contract called its certificate invalid. The node's proof claimed that it was valid, on which Nitro's prover reverts.

**Cause.** `blockOf` takes a certificate for given up only if the kept block is of a later era. A kept block of an earlier era counts as a rival, which is reported as valid.

**Fix.** An order keeps one block at each height. So a certificate from before the era that a quorum has just confirmed is given up unless it names the chain's own block. Only a rival of the present era gets no verdict.

**Cost.** The losing block of a settled fork is now invalid at nodes too. A verifier agrees once it has been [given the kept headers](the-verifier-accepted-a-forks-losing-branch.md).
