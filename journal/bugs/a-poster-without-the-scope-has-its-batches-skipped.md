# A Nitro poster without the scope has its saved batches skipped

- **Bug:** 1010
- **State:** fixed
- **Found by:** a reading of the tests that the fix of [1101](a-false-pointer-stalled-a-dispute.md) changed
- **Tests:** `TestAPosterWithoutTheScopeHasNoSavedBatchSkipped`, `TestNoContractIsDeployedForANamespaceThatStillGetsPointers`, `TestNitroGetsNoPointerOnceItsNamespaceHasTheDeclaration`, `TestNitroGetsItsPointerWhileNodesAreDown`, `TestNitroGetsNoPointerWhileNothingRulesTheDeclarationOut`, `TestNoNodeCanMakeUpTheDeclaration`

**How it shows.** A rollup has deployed `BargeNitroValidator`, and its batch poster's URL lacks `?scope=`. Each batch is saved and gets a pointer. From the scope's first batch on, every node with the scope answers `certificate validation failed`, and Nitro skips the batch. L5 allows that only for a false certificate of the attested kind.

**Cause.** The contract cannot tell a true pointer from a false one. So it calls all invalid, and nodes must agree with it.

Only the URL said that a rollup has a contract, so the poster's node could not know.

**Fix.** The chain now says it. The contract's constructor demands the proof of a fixed blob in its namespace, and a namespace with that blob gets attested certificates at any URL. Readers and the contract judge as before, so bug 1101 stays fixed.

| Rejected | Why |
|---|---|
| Readers serve a true pointer, or wait at it | They would lose a dispute, or a poster could halt its rollup again |
| Attested certificates for every rollup | Programs for `b930fe78` would get padded batches, and a lower limit |
| A flag in the registry | It needs the operator and a new format, and leaves the commons out |

**Cost.** A store without a scope takes a lookup. A proxy asks its nodes beside the post, which can take a second, or 4 s more if most are down. Its first store after the declaration is refused, and Nitro tries again.
A contract whose verifier starts after the declaration needs a new one, which takes a slot only after the retry window.
In an unregistered namespace a stranger can declare, which changes the form of the certificates and not their data.

After a rollback it came back as [bug 7520](a-poster-without-the-scope-posts-below-its-first-height.md), and [bug 7680](a-rollback-hides-a-contract-from-the-posters-host.md) remains.

**Checked.** A model-written attack broke the proxy's first version twice: it took silence for a no, and one node's word for a yes. A yes now needs the block's traces. With most nodes down and a gap in its archive, a new proxy refuses such a store.
