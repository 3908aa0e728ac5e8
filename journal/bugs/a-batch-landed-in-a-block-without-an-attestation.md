# A batch landed in a block without an attestation

- **Bug:** 7625
- **State:** fixed
- **Found by:** a model that tested the connectors and the proxy
- **Tests:** `TestNoBatchIsCommittedInABlockThatWillHaveNoAttestation`

**How it showed.** A Nitro batch was stored in a declared namespace while the chain's first charter with BLS keys was pending. The same bytes then stayed refused for the retry window.

**Cause.** The store asked whether the newest charter attests, and not the one of the next block. It committed the batch where nothing could prove it, and each repeat got that block.

**Fix.** That charter's first height counts as a contract's does, so the store is refused before it commits, as for [bug 7521](an-early-batch-stays-refused.md).

**Cost.** None. Such a store failed before too.
