# A verifier that was updated late could never be told of a fork

- **Bug:** 12103
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestTheCommandTracesAnOrderWhoseBlockHasExpired`

**How it showed.** Once an order's block had expired, `barge contract trace` exited with 4. The contract went on accepting the blobs of the lost branch.

**Cause.** The command read that block by the route that expires, and only the headers below it by the one that lasts.

**Fix.** It follows the landmarks down from a testified block, as proofs of expired blobs do.

**Cost.** A few more requests.
