# A chore could call the index corrupt while a node took its base

- **Bug:** 13256
- **State:** fixed
- **Found by:** a model that tested the core, by reading
- **Tests:** `TestTracesAreNotRecalledBelowABaseThatIsNotShownYet`

**How it showed.** Only in the test, since the opening lasts microseconds. The node would have discarded a sound index.

**Cause.** A commit resets the filters of recent traces just before it shows its bounds. `RecallRecent` could see the new filters with the old bounds, and read below the base's headers.

**Fix.** It does nothing while the filters are above the tip.
