# A signer signs a head below a verified commit

- **Bug:** 2109
- **State:** open
- **Found by:** a model that tested signing
- **Tests:** `TestASignerSignsNoHeadBelowACommitThatItHasVerified`

**How it shows.** A signer verifies the commit of block 53. A node that was taken over then asks it to sign that the chain ends at height 3, and it does.

**Cause.** The server holds a head only to its own precommits and its floor. It leaves out the highest commit that it was shown.

**Suggested fix, untried.** Include that commit, unless an order has given it up. An honest node that is behind its signer must then wait.
