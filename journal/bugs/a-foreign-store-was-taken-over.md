# A store of another chain or release was taken over once its index was gone

- **Bug:** 61
- **State:** fixed
- **Found by:** an independent review of the store, and a tester of the operator's tools
- **Tests:** `TestAnotherChainsStoreIsLeftAsItIs`, `TestAnotherReleasesStoreIsLeftAsItIs`

**How it showed.** A small store whose index had been moved away was started under another genesis, or by a later release. It got a new, empty index, and the right node then refused it.

**Cause.** Only the index named the chain and the format. A catalog with no entry that could be read passed for no catalog.

**Fix.** The store's `label` names both, and is read before anything is written. Without a label, the catalog or the index must be this chain's. Otherwise the start is refused, and no byte changes.

**Cost.** A store that has lost its label, its index and its whole catalog must be moved away by hand.
