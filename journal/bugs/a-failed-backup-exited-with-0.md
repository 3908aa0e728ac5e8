# The runbook's backup exited with 0 when it had copied nothing

- **Bug:** 8452
- **State:** fixed
- **Found by:** a model that used the product as an operator would
- **Tests:** `TestTheRunbooksBackupFailsIfItCopiesNothing`

**Cause.** Its last line started the node, and so gave the script its exit code. The tests ran each line by itself.

**Fix.** That line still starts the node, and then exits as the copy did.

**Cost.** Operators must copy the script again.
