# A record in an unfinished block was not found after a kill

- **Bug:** 13312
- **State:** fixed
- **Found by:** a model's seeded test of the proxy
- **Tests:** `TestARecordThatAPostHasSavedBesideAnothersIsServedAfterAKill`

**How it showed.** A post saved its own block, just above the archive's last. The block had another record too. After a kill, with the nodes gone, the confirmed record got 503 by its number.

**Cause.** A start counts such a block among its heights, as a gap. The search for a number skips gaps, and took in only the posts' blocks above them.

**Fix.** It takes in all stored blocks above the last complete height.

**Cost.** None.
