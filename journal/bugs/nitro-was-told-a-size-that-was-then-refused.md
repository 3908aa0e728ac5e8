# Nitro was told a size that was then refused

- **Bug:** 6105
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestADeclaredNamespaceNamesTheSizeOfAttestedBatches`

**How it showed.** In a declared namespace, a poster without a scope was told 16 MiB, and its batch of 13 MiB was refused again and again.

**Cause.** The size went by the scope, and the store by the declaration.

**Fix.** Both go by either.

**Cost.** None.
