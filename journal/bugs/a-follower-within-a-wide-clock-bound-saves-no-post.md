# A follower within a wide clock bound saves no post

- **Bug:** 12003
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestAFollowerWithinAWideClockBoundSavesPosts`

**How it showed.** With `--clock-bound 60s`, one follower's clock was 59 s ahead. Every post there waited 30 s and got 504, and later ones 429. It was `live` and ready, and its status named no clock. At 30 s ahead all was well. By reading, a retention of under two minutes lets a narrower bound do it.

**Cause.** The follower signs with the tip's `elapsed`, but the pool's `rank` judges the signature by the node's own clock. It so takes the signature for ended, and never forwards it. The posts' `world.Clock` corrects for a clock only beyond 10 s and twice the bound.

**Fix.** If the bound is over a quarter of a signature's lifetime, that correction begins at half of the lifetime. Chains with a narrower bound are as they were.

**Checked** in the simulator with a bound of a minute, retentions of an hour and 40 s, and a follower or a validator at eight offsets from 59 s behind to 59 s ahead. All 320 posts were saved.
