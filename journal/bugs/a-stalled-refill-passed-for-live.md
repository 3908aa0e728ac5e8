# A refill that stalled for 10 s passed for live

- **Bug:** 12350
- **State:** fixed
- **Found by:** the limit that the fix of bug 9350 admitted
- **Tests:** `TestANodeIsNotWholeHoweverSlowlyItsBlocksComeBack`, `TestANodeThatHasLostItsBlobsIsLiveOnlyOnceItHasThemOrEveryPeerLacksThem`

**How it showed.** A node that got few of its lost blocks back in one trial was `live` and ready, so a script went on to the next disk.

**Cause.** A refilling node was `syncing`, and refused the latest block. The trial was there to get it serving again, and so also certified it whole.

**Fix.** Such a node is `filling`, which serves, and [stays so](../wholeness.md) without a timer.

**Cost.** A load balancer passes it over for as long as the refill takes.
