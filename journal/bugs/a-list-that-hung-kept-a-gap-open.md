# A list that hung kept a gap open

- **Bug:** 13311
- **State:** fixed
- **Found by:** a model's seeded test of the proxy
- **Tests:** `TestAListThatHangsKeepsNoGapOpen`

**How it showed.** A bucket hung for a while, and later denied a sound object once. That height had expired, and stayed a gap until the proxy was restarted. Its records got 503 by number.

**Cause.** The worker that looks for a gap's objects in the store listed them with no time limit, and still waited for a list from the first fault. So did the search for blocks above the progress.

**Fix.** Such a list ends if no key comes for 10 s, and is tried again.

**Cost.** None.
