# After an order a signer uses a retired key

- **Bug:** 2107
- **State:** open
- **Found by:** a model that tested signing
- **Tests:** `TestAnOrderBringsNoRetiredKeyBackIntoUse`

**How it shows.** A validator rotates its voting key, and an order later keeps blocks well beyond that. A node that was taken over shows the order, and opens the record under the first charter. It gets a head and a precommit by the retired key.

**Cause.** The only guard is the charter in the record, which `Signer.Enter` clears. The server opens any charter that it knows.

**Suggested fix, untried.** Refuse a charter whose successor is known to have begun, by a commit or by the order's height.
