# A checkpoint's order barred a charter that came back

- **Bug:** 6662
- **State:** fixed
- **Found by:** a model that tested the changes to orders
- **Tests:** `TestACheckpointsOrderYieldsToOneThatBringsAnOperatorBack`, `TestEveryLoaderAndTheContractAgreeWithTheTreeOfBlocks`

**How it showed.** One order voided a charter, and a second brought it back. A client that had run between them never worked again with its checkpoint, if the second was unsigned, or signed by that charter's new operator.

**Cause.** The stored order barred the charter, and the client could not verify the order that replaced it.

**Fix.** A checkpoint's orders do not count if `Config.Era` is later. A client also takes an order of a void charter's operator, once a quorum of the charter that counts has committed a block of that branch in the order's era.
The signature alone would let a discarded key take a client back to a branch that was given up.
The test also found a panic in `Recall`, for an order that came without the link of its signer's charter.

**Cost.** If the charter that returns has replaced both the operator and the validators, the client needs `--settled-through`.
