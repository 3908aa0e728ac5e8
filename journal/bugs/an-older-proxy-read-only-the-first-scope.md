# An older proxy read only the first scope

- **Bug:** 7461
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestABatchThatOneScopeSkippedIsSkippedUnderTheNext`

**How it showed.** A proxy of 1.0.0 took a URL with two scopes, and served a batch that the nodes and the contract skip.

**Cause.** The fix of [bug 6310](a-batch-that-one-scope-skipped-is-served-under-the-next.md) repeated the parameter, of which that release reads only the first.

**Fix.** The scopes go in one parameter, with commas, which 1.0.0 refuses. This release refuses a repeated one.

**Cost.** A rollup upgrades its hosts before it moves.
