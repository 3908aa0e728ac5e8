# A node was live before it had noticed its lost files

- **Bug:** 511
- **State:** fixed
- **Found by:** a stress test
- **Tests:** `TestANodeIsNotWholeUntilItsSurveyHasReachedTheTip`

**How it showed.** A follower with 24,000 blocks that had lost its index and a recent catalog file was `live`, and 0.1 to 0.3 s later `syncing` again.

**Cause.** The fix of bug 281 waited only for the survey's oldest 8,192 blocks.

**Fix.** A node is `syncing` until the survey has reached the tip.

**Cost.** With 300,000 blocks a lone validator was ready after 1.67 and 1.65 s, against 1.76 and 1.74 s before, with about 1 s of processor time in all. The survey's time grows with the blocks that are held, so an archive of some years may be ready minutes later. It votes and serves blobs meanwhile.

**Checked.** A model-written second reading found that the test passed without the fix: its first blocks had expired, so one call of the survey covered the rest. Its store now keeps them, and it fails without the fix.
