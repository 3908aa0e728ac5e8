# After an order a signer signs against kept blocks

- **Bug:** 2106
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestASignerSignsNothingAgainstTheBlocksThatAnOrderKeeps`, `TestNoRequestsBreakASignersPromises`

**How it showed.** An order keeps all 32 blocks. A node that was taken over shows it to its signer. The signer then signs that the chain is empty, and precommits a rival of block 2, both in the new era.

**Cause.** `Signer.Enter` blanks the whole record, and the server never looks at the order's height.

**Fix.** The signer signs no statement through the order's height, and no head below it. At an order it forgets the commits that it was shown, and from then on takes only the kept block and those of later eras.
The order's height alone lets nothing be signed above it. A node could otherwise hide the charters of the kept block.

**Cost.** None.
