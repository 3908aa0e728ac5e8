# A node left forgeries in its signer's record

- **Bug:** 6202
- **State:** fixed
- **Found by:** a model that read the signer
- **Tests:** `TestTheNextNodeIsHandedNoForgery`

**How it showed.** A node that was taken over told its signer of another validator's statement at height 2^40, and of a lock with a false polka. The next node was handed both. By the code, it would pass the first on as a forged answer, and stop at the second.

**Cause.** The signer checks no signature of others while the chain waits for its vote.

**Fix.** It checks them when a node opens the record. It drops false statements, and keeps a lock without its false polka.

**Cost.** At most six signature checks for each validator at the start of a session.
