# A node claims that a certificate of a void era is valid

- **Bug:** 2705
- **State:** open
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestANodeCallsACertificateOfAVoidEraInvalid`

**How it shows.** A batch was stored after one order, and a second order returned to the first branch. The contract called its certificate invalid. The node's proof claimed that it was valid, on which Nitro's prover reverts.

**Cause.** `blockOf` takes a certificate for given up only if the kept block is of a later era. A kept block of an earlier era counts as a rival, which is reported as valid.

**Suggested fix, untried.** Take any known era that differs from the certificate's to mean given up.
