# After an order a signer signs against kept blocks

- **Bug:** 2106
- **State:** open
- **Found by:** a model that tested signing
- **Tests:** `TestASignerSignsNothingAgainstTheBlocksThatAnOrderKeeps`

**How it shows.** An order keeps all 32 blocks. A node that was taken over shows it to its signer. The signer then signs that the chain is empty, and precommits a rival of block 2, both in the new era.

**Cause.** `Signer.Enter` blanks the whole record, and the server never looks at the order's height.

**Suggested fix, untried.** Refuse statements through the order's height, and heads below it. Also forget any commit that the order gives up.
