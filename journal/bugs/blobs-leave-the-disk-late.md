# Blobs leave the disk over seven hours past their window

- **Bug:** 1001
- **State:** open
- **Found by:** a comparison of the promises with their frozen list
- **Tests:** `TestBlobsLeaveTheDiskAboutTwoHoursPastTheWindow`

**How it shows.** D7 says that blobs stay up to about two hours past the window. With no fault at all, the headers prove an 18-day window over only 4.4 hours late. The storage page gives 7.4 hours until deletion, and every outage adds its length. That is 1.7% more disk, and lying proposers can add 10 to 15%.

**Cause.** The margin and the rule of uptime, which keep wrong clocks from deleting blobs early. [Bug 157](blobs-outlive-their-window.md) covered both the late refusal and the late deletion. Its fix ended only the first, and the test of the second was removed.

**No fix is known** that keeps W2. That entry has the argument.
