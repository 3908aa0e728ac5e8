# Blobs leave the disk over seven hours past their window

- **Bug:** 1001
- **State:** open
- **Found by:** a comparison of the promises with their frozen list
- **Tests:** `TestBlobsLeaveTheDiskAboutTwoHoursPastTheWindow`

**How it shows.** D7 says that blobs stay up to about two hours past the window. With no fault at all, the headers prove an 18-day window over only 4.4 hours late. The storage page gives 7.4 hours until deletion, and every outage adds its length. That is 1.7% more disk, and lying proposers can add 10 to 15%.

**Cause.** The margin and the rule of uptime, which keep wrong clocks from deleting blobs early. [Bug 157](blobs-outlive-their-window.md) covered both the late refusal and the late deletion. Its fix ended only the first, and the test of the second was removed.

**No fix is known** that keeps W2. That entry has the argument.

**Failed attempt.** Two hours in 18 days allow a margin of 0.4%. With that, `TestHowManyBlocksAWindowLasts` and `TestOutagesProlongTheWindowByTheirLength` fail. A node's time may run 1% fast, so it would delete up to 2.6 hours early, which is worked out.

The rest is an hour of grace for peers that sync, and a segment's hour. Neither was shortened: the margin alone exceeds the promise, and the grace is what lets a node catch up at the edge.
