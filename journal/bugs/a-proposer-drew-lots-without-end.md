# A proposer drew lots without end

- **Bug:** 1260
- **State:** fixed
- **Found by:** the simulator's bound on work, on seed 8201370, and a planted bug that was no longer caught
- **Tests:** `TestSeedsThatOnceFailed`, `TestStormsWhileWorkInTheBackgroundIsLate`

**How it showed.** A proposer fetched one blob 94 times in a third of a second.

**Cause.** A proposer asks by lot only once it has been let down, or for a turn that is fetched ahead. It told the latter by the turn's window, and a draft of the fix of [bug 1063](posts-crowd-out-shards-on-slow-links.md) gave every turn one. So it kept asking for posts that it had no room to keep.

**Fix.** It goes by the turn's stage. No release had the bug.

**A wrong guess.** We first had it keep the bytes of posts with a place before all others. That changed nothing.
