# Headers were asked for again and again on a slow link

- **Bug:** 13264
- **State:** fixed
- **Found by:** the simulator, on seed 2424307760
- **Tests:** `TestHeadersAreNotAskedForTwiceOnATightLinkWhereAllRepliesAreSlow`, `TestStormsWithNewDisks`

**How it showed.** At 185 kB/s, a new follower still lacked 205 of 5,100 headers 102 s after the storm.

**Cause.** Only requests for blobs got more time on a tight link. One for headers was overdue after 2 s, so many runs came three times, and made the others later still. Each newer base also dropped the runs that had come and were not linked yet.

**Fix.** On a tight link such a request waits three times as long as the quickest of the last three replies, and 8 s at most. A newer base of the same era keeps those runs.

**Measured.** The seed now settles in 58 s. With two other sets of delays it took 49 s, and over 102 s with two new nodes still filling. That is [bug 12905](slow-links-outlast-the-calm-with-a-long-past.md), whose own seed still fails. A wait by the link's rate alone passed one of the three.
