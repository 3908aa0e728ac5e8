# Repeated commits filled a slow link, and no follower caught up

- **Bug:** 13061
- **State:** fixed
- **Found by:** the simulator, on seed 310378508 of `TestSeedsInWhichEveryLiveNodeIsRead`, once seeds with a past had their slow links again
- **Tests:** `TestAFollowerFarBehindRepeatsItsRequestLessAndLessOften`

**How it showed.** One validator with 0.5 Mbit/s fed four followers, two of them with new disks and waiting clients. Those two were still at height 0 after 90 s, under two of eight shifts.

**Cause.** A follower asks again for its commits after 250 ms, and each request brings up to 16. Once the validator's queue was longer than that, every answer came too late and was asked for again. In 46 s one follower got 1,959 commits, and its head moved by about 40. Commits go ahead of all bulk, so no block got through.

**Fix.** While the head is far behind, the wait doubles with each repeat, up to 8 s. The seed then passed under all of 16 shifts.

**Cost.** A follower that is far behind, and whose asked gateways both stay silent again and again, turns to its third more slowly.
