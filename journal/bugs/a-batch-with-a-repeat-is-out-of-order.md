# A batch with a repeat is out of order

- **Bug:** 3126
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestPostSaysWhenItsFilesAreOutOfOrder`

**How it showed.** The file `end` was posted within the hour. `barge post demo two end` exits with 0, and `end` lies in an earlier block than `two`. The manual says that a batch fixes the order.

**Cause.** A repeat keeps its first receipt, by design. Only the OpenAPI text says what that means for a batch.

**Fix.** The command says so, and its help and the manual state the rule. Two promises exclude each other here: a repeat takes no second slot, and a batch keeps its order. The first stands, because retries rest on it, and a block with a repeat is invalid.

**Cost.** None.
