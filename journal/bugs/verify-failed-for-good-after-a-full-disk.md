# Verify failed for good after a full disk

- **Bug:** 7824
- **State:** fixed
- **Found by:** a model that tested the fixes of the store
- **Tests:** `TestWhatAFullDiskHasCutShortIsNoDamage`

**How it showed.** An archive's full disk cut its last write of attestations short. It got room after its peers had pruned those, and `barge verify` then failed for good, with advice that did nothing.

**Cause.** A fix of [bug 7644](verify-passed-torn-attestations-and-old-registries.md) took any older file that ends within a slot for damaged.

**Fix.** That part was taken back.

**Cost.** A torn copy of such a file passes again.
