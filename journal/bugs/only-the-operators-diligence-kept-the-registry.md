# Only a manual step kept a copy of the registry

- **Bug:** 13406
- **State:** fixed
- **Found by:** a model that read the documents
- **Tests:** `apply.txt` of `TestCommandLine`

**How it showed.** A chain halts if every node loses the registry in force, until the same bytes are posted again. The operator had them only after saving a listing after each change.

**Fix.** Each command that changes the registry leaves it in [its own file](a-rollback-left-the-wrong-registry-beside-the-key.md) `KEY.*.registry`, beside the operator's key, where the backup of `operator.key*` takes it along. `barge namespace restore` reads those files.

**Limit.** A change that comes into force after its command has timed out is not kept until the command is repeated, as its exit code asks. Beside a key in a read-only folder the command only warns.

**Cost.** One small file for each change.
