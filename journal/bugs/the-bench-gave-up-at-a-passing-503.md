# The bench gave up a payload at a passing 503

- **Bug:** 481
- **State:** fixed
- **Found by:** CI
- **Tests:** `TestAPayloadIsAskedForAgainOnlyAfterA503`

**How it showed.** `TestBenchTimesPayloads` failed once on a busy machine. With blocks of 100 ms and the race detector, a follower was three heights behind during a payload of 8 MiB, and said 503, "Ask again". `barge bench --payloads` ended with that error.

**Cause.** The node was right. The bench sent its two plain requests only once, although the API tells every caller to repeat one that gets 503.

**Fix.** It asks again after a 503, within the minute that a payload had before. Its report counts those answers, and its times include them. Any other error still ends the run. The test that failed is unchanged.

**Cost.** A run whose followers fall behind for a moment now shows a count, and no longer fails. So that test no longer catches a passing 503 of a live node either, which the black box judges in a whole run. A second reader checked the change, and found the node no slower than before.
