# A tree that was late once never caught up

- **Bug:** 1080
- **State:** fixed
- **Found by:** a run on separate machines
- **Tests:** `TestFollowersGetOverAPauseOfOne`

**How it showed.** After a spike at Harbor's load, all ten followers of a region stayed 3 to 5 s behind for the rest of the run.

**Cause.** A follower that was two heights behind dropped what its upstream sent, fetched from the validators, and passed nothing on. So did all below it, and three validators have no room for ten copies.

**Fix.** It keeps later commits and rows, passes on what it fetches, and waits while its upstream is fetching. [late-trees.md](../late-trees.md) has the figures.
