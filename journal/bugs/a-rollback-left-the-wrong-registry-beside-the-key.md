# A rollback left the wrong registry beside the operator's key

- **Bug:** 13424
- **State:** fixed
- **Found by:** a model that tested the changed defaults
- **Tests:** `TestEveryRegistryStaysBesideTheOperatorsKey`, and `apply.txt` of `TestCommandLine`

**How it showed.** An order gave up a change of the registry, and later all nodes lost their documents. The manual's `barge namespace restore` said that the saved registry was stale, and the chain stayed halted. No release had the bug.

**Cause.** Each change overwrote [the one saved file](only-the-operators-diligence-kept-the-registry.md).

**Fix.** Each registry has its own file, and a change also saves the one that it replaces. `barge namespace restore` takes several files, and restores the one that the chain names.

**Cost.** One small file for each change.
