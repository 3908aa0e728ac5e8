# Posts were dealt ahead, and ended before their height opened

- **Bug:** 12800
- **State:** fixed
- **Found by:** `TestSaturatedLinksCarryFewCopies`, once another change had altered its course
- **Tests:** `TestALateTurnTakesNoPostThatMayEndBeforeIt`, `TestSaturatedLinksCarryFewCopies`

**How it showed.** On full links a validator received 1.54 copies as shards, where 1.5 are allowed.

**A wrong guess.** We took that for an effect of the count's edges, and counted the shards by their blocks' heights. That gave 1.81, so the test stayed as it was.

**Cause.** The next proposer dealt 71 blobs ahead whose signatures had 4.9 s left. The height before took 5.1 s, and its own block came out empty. A plan asks only that a signature last an interval and a half, however slow the heights are. With this test's retention a signature lasts 10 s, and by default a minute.

**Fix.** A plan for the next height also allows for how much longer than usual heights have been taking, up to two fifths of a signature's life. Other posts take the room.

| Over the test's 11 seeds | Blobs a second | Copies as shards | The most |
|---|---|---|---|
| Before, on an earlier commit | 16.5 | 1.27 | 1.40, and 1.54 on two of four seeds later |
| Deal no pick ahead that is in the second half of its life | 14.3 | 1.26 | 1.38 |
| **Leave such posts out of the plan, by the slowness** | 16.9 | 1.22 | 1.37 |

The first form left those picks in the plan, where they kept fresh posts out.

**Cost.** On a slow network a post that is about to end is fetched only once its height has opened. A height that is far slower than the last ones can still waste a deal.
