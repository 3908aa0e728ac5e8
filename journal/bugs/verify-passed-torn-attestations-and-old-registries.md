# Verify passed torn attestations and old registries

- **Bug:** 7644
- **State:** partly fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestVerifyFindsADamagedRegistryThatHasBeenReplaced`, and for the rest `TestAnOldFileThatIsCutInHalfIsFound`, `TestVerifyFindsDamagedRevocations`

**How it showed.** An archive's first file of attestations was cut in half, and a replaced registry was overwritten. `barge verify` exited with 0, and a blob could no longer be proved.

**Cause.** It excused every file that ends within a slot, since a crash can cut the last short. It read only the tip's registries, although an order can bring back any of the window.

**Fix.** It reads the files of all the window's registries.

**Cost.** None.

**Failed attempt.** Only the newest file was allowed to end within a slot. But a full disk leaves just such a file, and so it was [bug 7824](verify-failed-for-good-after-a-full-disk.md), and taken back.
The node could trim what a failed write leaves. That was not tried, and would not tell the files of earlier releases from torn ones.

**What is left.** It passes a missing file of attestations or of an old registry, and one of attestations that is cut short. A node that has yet to fetch them looks the same.
It also passes a damaged `revoked.bin`, `charters/beginning`, `charters/expiry` or `charters/notes`, and a signing log that is cut short. No fix of those has been tried.
