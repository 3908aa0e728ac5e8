# Two inquiries had one digest, and an honest validator was banned

- **Bug:** 458
- **State:** fixed
- **Found by:** the simulator, in seed 476741369867, which the search for a planted bug tried
- **Tests:** `TestNoTwoNodesOrRunsMakeTheSameDigestThoughNoClientHasAsked`

**How it showed.** In a stall, a validator asked another for its head, and a second later for a quorum's. It banned that one for the answer.

**Cause.** Every node began with the same secret, which only a client's nonce made its own. So followers that asked for patience went through the same digests as their validator's secrets did.
Hashes are joined in either order, and two of the validator's inquiries came out alike. Since the fix of [bug 373](a-validator-without-sessions-with-a-quorum-cannot-testify.md) they can ask for different things, and it judged the answer to the second by the first.

**Fix.** The secret begins with the node's key and the time of its start. That stops only accidents: until a client has asked, a liar can guess the secret. Since the fix of bug 459 the second inquiry then loses its answers, and nobody is banned.

**Cost.** None.
