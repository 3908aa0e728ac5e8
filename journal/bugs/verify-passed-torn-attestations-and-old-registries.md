# Verify passed torn attestations and old registries

- **Bug:** 7644
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestVerifyFindsADamagedRegistryThatHasBeenReplaced`, `TestAnOldFileThatIsCutInHalfIsFound`, `TestVerifyFindsDamagedRevocations`

**How it showed.** An archive's first file of attestations was cut in half, and a replaced registry was overwritten. `barge verify` exited with 0, and a blob could no longer be proved.

**Cause.** It excused every file that ends within a slot, since a crash can cut the last short. It read only the tip's registries, although an order can bring back any of the window.

**Fix.** It reads the files of all the window's registries.

**Cost.** None.

**Failed attempt.** Only the newest file was allowed to end within a slot. But a full disk leaves just such a file, and so it was [bug 7824](verify-failed-for-good-after-a-full-disk.md), and taken back.
The node could trim what a failed write leaves. That was not tried, and would not tell the files of earlier releases from torn ones.

**The rest.** It parses the revocations, and the commits and notes among the charters, and exits with 1 for damage there. It counts the blocks that lack an attestation, and compares the two signing logs. Those give exit code 5, since a node that has yet to fetch them looks the same, and 1 would bring bug 7824 back. The newest 256 blocks do not count, or every stopped node would get 5.

**What no check can tell.** Two signing logs that are cut alike, or one that lacks only its last frame, look like a crash. A missing file of a replaced registry looks like one that the node never needed.
