# A rotation that is repeated after an order hides the validator

- **Bug:** 2513
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestForwardsLeadPastARotationThatAnOrderHasUndone`

**How it showed.** An order undoes a rotation, and the validator rotates again. A new follower whose only contact is that validator never connects.

**Cause.** `forwards.json` only grows, so it has two forwards from the first key. `Follow` takes the first, which leads to the void key.

**Fix.** A node sends only the forwards that lead to its present key. That needs no charter, and the file keeps them all.

**Cost.** None is known.
