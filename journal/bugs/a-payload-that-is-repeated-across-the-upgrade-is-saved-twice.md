# A payload that is repeated across the upgrade is saved twice

- **Bug:** 2515
- **State:** partly fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAPayloadWithAnOlderManifestIsNotSavedAgainByANode`, `TestAPayloadWithAnOlderManifestIsNotSavedAgainByTheGoClient`

**How it shows.** The same payload is posted just before and after the upgrade, as when the stop cost its answer. It gets another height and commitment. A repeated blob gets its old receipt.

**Cause.** The manifest's format has changed, and `commitPayload` looks for none in the older one.

**Fix.** A node that cuts a payload looks for the older manifest too, and repeats that one if it is in a block of version 0 ([bug 7465](another-writer-chose-a-payloads-format.md)) and within the retry window, and no newer is. That covers the rollups' routes.

**Cost.** One more lookup for each payload.

**What is left.** The Go client cuts a payload itself, and sends the new manifest before it knows that the pieces are repeats. A node could refuse that manifest, but then a stranger in the commons could make any post of a 1.0.0 client fail. Refusing it only if the older one is in a block of version 0 would be safe from strangers, and was not built.

**Why it stays.** No released client can follow such a refusal, so its post would fail for up to an hour where it is now saved twice. A client could instead hold its manifest back until the pieces' receipts show their blocks' version. That would cost every payload a block, on every chain from before 1.0.0, for the sake of one retry in the hour after one old upgrade.
