# A short retry window left a manifest no time

- **Bug:** 1160
- **State:** fixed
- **Found by:** the simulator, in the longer storm of seed 397
- **Tests:** `TestSeeds`

**How it showed.** On a chain with one blob a block and a retry window of two intervals, a payload was still unsaved 90 s after the storm. Its piece had been committed, and empty blocks had followed.

**Cause.** A proposer names a manifest only if its pieces will still be in the window when the block is sealed. It allowed 1.25 intervals for that, which left less than a height takes.

**Fix.** The allowance is at most a quarter of the window. A manifest that is sealed too late after all is skipped and offered again, as before.

**A wrong guess.** Such a chain's nodes offer one manifest at a time, so a stale one seemed to hold up the next. Offering six changed nothing, and was taken back.
