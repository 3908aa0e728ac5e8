# Verify passed torn attestations and old registries

- **Bug:** 7644
- **State:** partly fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestOnlyTheNewestFileMayEndWithinASlot`, `TestVerifyFindsADamagedRegistryThatHasBeenReplaced`, `TestVerifyFindsDamagedRevocations`

**How it showed.** An archive's first file of attestations was cut in half, and a replaced registry was overwritten. `barge verify` exited with 0, and a blob could no longer be proved.

**Cause.** It excused every file that ends within a slot, since a crash can cut the last short. It read only the tip's registries, although an order can bring back any of the window.

**Fix.** It excuses only the newest file, and reads the files of all the window's registries.

**Cost.** A crash while an archive copies old attestations can now be reported as damage, until the node has fetched that slot again.

**What is left.** It passes a missing file of attestations or of an old registry, and one of attestations that is cut between slots. A node that has yet to fetch them looks the same.
It also passes a damaged `revoked.bin`, `charters/beginning`, `charters/expiry` or `charters/notes`, and a signing log that is cut short. No fix of those has been tried.
