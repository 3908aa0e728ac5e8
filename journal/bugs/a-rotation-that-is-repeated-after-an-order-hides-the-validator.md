# A rotation that is repeated after an order hides the validator

- **Bug:** 2513
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestForwardsLeadPastARotationThatAnOrderHasUndone`

**How it shows.** An order undoes a rotation, and the validator rotates again. A new follower whose only contact is that validator never connects.

**Cause.** `forwards.json` only grows, so it has two forwards from the first key. `Follow` takes the first, which leads to the void key.

**Suggested fix, untried.** Leave out forwards to void keys when sending them. Deleting them is unsafe: a home without its charters would drop all, and an erased key cannot sign again.
