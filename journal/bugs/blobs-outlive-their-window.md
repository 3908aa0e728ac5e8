# Blobs outlive their window by hours, and by every outage

- **Bug:** 157
- **State:** fixed
- **Found by:** an independent check of the promises, and an independent review of the tests that were changed
- **Tests:** `TestWithRightClocksABlockIsRefusedOnTime`, `TestAfterAnOutageABlobIsRefusedBeforeTheChainDeletesIt`, `TestNoRuleIsOnTimeAfterABlackoutAndNeverEarlyAfterAJump`, and B5 of the black box

**How it showed.** With a minute of retention and faults, nodes served blobs over 10 s after they had expired by W3, in seeds 15, 19, 22 and 23 of the black box. The test of eleven outages in ten hours sees a block go an hour late.

**Cause.** The fix of [bug 13](clock-jump-deleted-blobs-early.md), which stays, since blobs that go early are worse.

**Fix.** Deletion still waits, but [a node refuses on time](../on-time.md) by its own monotonic clock. What it cannot know is in the fault model. The rest of this entry is the earlier argument that no rule on headers can do better.

For outages, and for the pause, none is possible that deletes nothing early. Take two runs in which all validators' machines restart eleven times. In one they are off for five minutes each time. In the other they are back at once, with clocks that are five minutes further ahead. Every validator sees the same in both, so a block expires at the same date. If that is its `expires_at` in the first, it is 55 minutes before it in the second, which breaks W2. The pause is just the time by which the receipts before it are dated ahead, and blocks can only go in order.

The margin has shrunk from 5.4 hours to 4.4, now that validators time the uptime. What is left of it is for the drift of 1% that a node follows (K1), and goes only with that.
An outage or a slow round that a quorum runs through could be counted in full, if a header had the word of their monotonic clocks for it. That has not been tried.
It would take signed readings from more than a third of the power in the first header after the outage: time that is saved up and counted later would expire the blocks in between early. It would not close this bug, since a quorum that restarts has no such readings.
Nor can a node refuse on time by its own clock: one that has restarted knows no better than the chain does, and nodes that prune by different rules cannot prove to each other that a block has expired.

A window of under 250 intervals now has the margin too, since it lost blobs early without. A minute's window so ends 4 s later than it did.

This is by how much the liars of `wasted-turns` prolong a window, worked out from the headers' dates in one game of about 280 heights for each size. No attack was sought that aims at it, and it was before a third round counted as a second. The larger game is shorter than the 480 heights for which a liar is put last, so it overstates.

| A step of two to ten intervals counts | 10 liars of 31 | 39 of 120 |
|---|---|---|
| In full, as it did | 0% | 0% |
| **As two** | 10% | 15% |
| As one | 19% | 33% |

**Cost.** One more file, which a node writes every 95 s. Nodes differ by some hours in when they refuse a blob, if one of them is new.

**Checked.** A model-written second reading tried given-up branches, pauses, a copied `ages.json`, suspended machines and repeated posts, and found no early 410. It missed [bug 516](given-up-blocks-still-ended-a-window.md). The tests fail without the fix, but none needed the rule that the receipt's date must have passed: `TestANodeThatMissesThePauseRefusesNoBlockBeforeItsDate` now does.
