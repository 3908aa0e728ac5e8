# A signer signs a head below a verified commit

- **Bug:** 2109
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestASignerSignsNoHeadBelowACommitThatItHasVerified`, `TestNoRequestsBreakASignersPromises`

**How it showed.** A signer verifies the commit of block 53. A node that was taken over then asks it to sign that the chain ends at height 3, and it does.

**Cause.** The server holds a head only to its own precommits and its floor. It leaves out the highest commit that it was shown.

**Fix.** A head is also held to the highest commit that this run of the signer has verified, unless an order has given that up. An honest node that is behind asks for none.
The commit is not stored: an honest node shows one only with a statement or a floor that is, and another need not show it at all.

**Cost.** None.
