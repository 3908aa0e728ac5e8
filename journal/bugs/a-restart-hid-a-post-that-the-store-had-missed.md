# A restart hid a post that the store had missed

- **Bug:** 13300
- **State:** fixed
- **Found by:** a model's seeded test of the proxy
- **Tests:** `TestAPostThatTheStoreMissedIsStillMissingAfterARestart`, `TestAPeriodWhoseEndTheStoreMissedCountsAsMissing`

**How it showed.** A proxy answered posts while its bucket failed, and was killed. The bucket came back and the nodes did not. The proxy then reported no gap and `behind: 0`, and gave 503 for those posts. A backup that lacked the last blocks looked as whole.

**Cause.** Such a height counted as missing only in memory. After a start, only the nodes told how far the archive should be. A Celestia period whose last blocks the store had missed did not count at all.

**Fix.** A file beside the checkpoint has the highest block that the proxy has stored or confirmed. It is synced before a post is answered without the store. `behind` counts up to it after a start, after such a post, and whenever the chain is not seen to move.

**Wrong guess.** The first version took the era from the client when it wrote the file. An order that came during a period's wait then paired the new era with the old branch's height, and `/readyz` failed until the chain had regained it. The one run at a real bucket showed that, since the test did not yet look at `behind` once all had healed.

**Cost.** One write of 32 bytes for each block and namespace. A post waits up to 250 ms if that disk hangs.
