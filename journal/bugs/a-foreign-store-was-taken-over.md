# Another release's peers were banned, and a foreign store was taken over

- **Bug:** 61
- **State:** fixed
- **Found by:** an independent review of the store, and a tester of the operator's tools
- **Tests:** `TestAnotherChainsStoreIsLeftAsItIs`, `TestAnotherReleasesStoreIsLeftAsItIs`, `TestACatalogOfAnEarlierFormatIsNotRebuiltFrom`

**How it showed.** A small store whose index had been moved away was started under another genesis, or by a later release. It got a new, empty index, and the right node then refused it. Nodes of two releases banned each other for malformed frames, where they should have refused each other.

**Cause.** Only the index named the chain and the format. A catalog with no entry that could be read passed for no catalog. The protocol had kept its name although its messages had changed.

**Fix.** The store's `label` names both, and is read before anything is written. Without a label, the catalog or the index must be this chain's. Otherwise the start is refused, and no byte changes. The protocol is now `/barge/2`.
The rule for a header's uptime has changed too, so older headers need not be valid any more. The format is therefore `barge.store.5`, and the catalog's checksums cover that name.

**Cost.** A store of format 4 is refused, with or without its index, and is not migrated. Nodes of `/barge/1` are refused. A store that has lost its label, its index and its whole catalog must be moved away by hand.
