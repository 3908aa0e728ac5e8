# A batch with a repeat is out of order

- **Bug:** 3126
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestPostSaysWhenItsFilesAreOutOfOrder`

**How it shows.** The file `end` was posted within the hour. `barge post demo two end` exits with 0, and `end` lies in an earlier block than `two`. The manual says that a batch fixes the order.

**Cause.** A repeat keeps its first receipt, by design. Only the OpenAPI text says what that means for a batch.

**Suggested fix, untried.** Have the command warn, and say it in the manual.
