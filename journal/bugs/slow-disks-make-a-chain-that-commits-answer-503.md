# Slow disks make a chain that commits answer 503

- **Bug:** 10909
- **State:** open
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestAPostWaitsForALoopThatIsNoSlowerThanUsual`

**How it showed.** Every fsync of all four validators took 2 s, and a block came about every 20 s. In three runs 70 to 82 of 90 posts got 503, about 30 of them within 15 s after a block. A validator refused all of its posts, and a follower only after the allowed 20 s. With fsyncs of 1 s all were saved. With 1.5 s the validator refused 13 of 45.

**Cause.** A node sends its clients away when its loop is 3 s late (`stuckAfter`), which two fsyncs in a row do. The test shows that part. The limit of 20 s for a height (`timing.LongestHeight`) does not grow with the slowness either.

**What a fix needs.** Scale both by the measured slowness. One node whose disk was fast and now hangs must still send its clients elsewhere within 4 s.
