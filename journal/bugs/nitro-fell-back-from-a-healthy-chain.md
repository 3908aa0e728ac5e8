# Nitro was told to fall back from a healthy chain

- **Bug:** 12
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestTheAgeOfADiskDoesNotMakeNitroFallBack`, `TestOnlyAStallThatTheLoopHasWatchedCounts`

**How it showed.** 20 s into a rebuild of the index, a node told Nitro to fall back, although its URL said 24 hours.

**Cause.** The length of a stall was taken from the date of the store's tip. That is the genesis during a rebuild, and is as old as the disk or the pause otherwise.

**Fix.** Only the time counts in which the node's loop has run, has not been rebuilding, and has committed nothing.

**Cost.** A restart during a stall begins the count anew, so the fall-back comes later.
