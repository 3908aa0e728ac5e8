# A URL can lack a scope of 1.0.0

- **Bug:** 7682
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestABatchThatAContractOf100SkippedIsSkippedUnderTheNext`

**How it shows.** A rollup moved between two contracts of 1.0.0, and the first had it skip a batch. A URL with only the second scope serves that batch. This is what is left of bugs 6310 and 7461.

**Cause.** The second scope does not commit to the first, and a URL with both was refused for that.

**Fix.** A scope that names no earlier one may follow another, so the rollup can give them all.

A batch from before the first scope is refused, unless the list begins with `none`. That was thought to have no fix, since the request looks like that of a rollup whose first contract this is. Now the URL says which.

**Cost.** A rollup that began with pointers adds `none,` to its URLs. A host cannot tell that the scopes before one of 1.0.0 are the rollup's own.
