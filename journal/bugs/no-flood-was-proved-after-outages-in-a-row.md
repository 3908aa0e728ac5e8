# No flood was proved after outages in a row

- **Bug:** 235
- **State:** fixed
- **Found by:** a check of promise Q2 after outages that add up to over five minutes
- **Tests:** `TestAFloodIsProvedAfterOutagesInARowIfItIsLargerThanTheirBacklog`, `TestNoPostOfABacklogIsPassedOver`, `TestOutagesAddUpAcrossARestart`, `TestTheWholeOfALongOutageCountsAfterARestart`

**How it showed.** In the simulator five outages of 100 s had 23 s between them. One node was posted a registered flood of over three times its share. Then 95 of a lawful rollup's 178 posts were passed over by up to 22 honest blocks.
In seven other runs, with two to five outages of 400 to 560 s in all and mostly with a smaller registered flood or none, no post was passed over.

**Cause.** Since the fix for [two outages in a row](two-outages-made-a-rollup-a-flood.md), no proof of a flood counted for ten minutes after such outages, however large it was.

**Fix.** A proof counts if it has more than the share earns in the sum of the outages, [the time between them](a-backlog-that-grew-between-outages-was-a-flood.md) and a minute. A smaller flood can be the [twin](backlog-was-marked-as-a-flood.md) of a lawful backlog. The sum was followed up to 19 minutes, and now is for longer: see [bug 237](no-flood-is-proved-after-very-long-outages.md).
The test of a restart had marked a flood without a proof. It now shows the node the lawful backlog's posts, and fails if the node does not ask for them.

**Cost.** In and after such outages the posts that are kept for a proof take up to three and a half times the memory.
