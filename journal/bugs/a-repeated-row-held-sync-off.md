# An upstream that repeated one row held sync off

- **Bug:** 1181
- **State:** fixed
- **Found by:** a second reading of the fix of [1080](a-late-tree-never-caught-up.md)
- **Tests:** `TestARepeatedSliceIsNoProgress`, `TestLyingFollowersHoldUpNoOther`

**How it showed.** With large blocks, a Byzantine root sent its children one row of the awaited block again and again. The unluckiest follower was over two heights behind for 4.1 s, against 2.2 s under a root that only withholds. Each figure is one simulated run.

**Cause.** A follower leaves a block to its tree while rows of it keep coming, and a row that it already had counted too.

**Fix.** Only a new row counts. The same run now has 2.4 s.
