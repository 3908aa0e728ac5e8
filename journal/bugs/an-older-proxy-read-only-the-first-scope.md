# An older proxy read only the first scope

- **Bug:** 7461
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestABatchThatOneScopeSkippedIsSkippedUnderTheNext`, `TestScopesThatCouldBeMisreadAreRefused`, `TestANewContractsFirstBatchMustRise`

**How it showed.** A proxy of 1.0.0 took a URL with two scopes, and served a batch that the nodes and the contract skip.

**Cause.** The fix of [bug 6310](a-batch-that-one-scope-skipped-is-served-under-the-next.md) repeated the parameter, of which that release reads only the first.

**Fix.** The scopes go in one parameter, with commas, which 1.0.0 refuses. This release refuses a repeated one. The URL and the constructor also want the first batch to rise, or history would be judged by the new first height.

**Cost.** A rollup upgrades its hosts before it moves. For one that moved between two contracts of 1.0.0, see [bug 7682](a-url-can-lack-a-scope-of-1-0-0.md).
