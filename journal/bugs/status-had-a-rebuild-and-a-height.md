# For a moment a status had both a rebuild and a height

- **Bug:** 60
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestAStatusWithARebuildHasNoRange`

**How it showed.** At the end of a rebuild, a status had `rebuild` and the true height, where the promise is the height 0.

**Cause.** The store has its range again a moment before the rebuild ends, and the status read the two apart.

**Fix.** A status that has `rebuild` states the range of an empty chain.

**Cost.** None.
