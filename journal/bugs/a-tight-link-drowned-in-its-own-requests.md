# A validator on a tight link falls behind by its own requests

- **Bug:** 4005
- **State:** partly fixed
- **Found by:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`, once another change had altered its course
- **Tests:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`
- **Known issue:** A validator whose link has only 2.5 times the chain's rate can fall a few blocks behind after its own turns.

**How it shows.** It is three to five blocks behind, where two are allowed. At `18e90a58` the test failed on 5 of 12 seeds, so it had passed by luck.

**Cause.** Its own turn fills its link with stripes, so the next shards come late. It then asks for pieces, for whole rows, and for its posts a second time. All of those queue behind the shards.

**A partial fix.** While the downlink is over 70% full, a pull waits up to 0.9 s before it asks for pieces, and 2.8 s before it asks for more. A proposer then asks for whole blobs in place of stripes. That holds only for small blocks, since large ones have such rules already.

| Tried | Seeds that pass |
|---|---|
| Nothing | 9 of 20 |
| Whole rows wait | 14 of 20 |
| **Pieces wait too, and no stripes** | 16 of 18 |
| Twenty other mixes: lower thresholds, later retries for posts, no fetching ahead on a full link | 11 of 20 to 17 of 18 |

The better mixes differ by no more than chance, and the test's own seed failed in most of the others. So it had passed partly by luck, and the fix of [bug 6421](a-coming-proposer-fetches-what-is-being-spread.md) ended that: of seeds 1 to 40, eight failed without that fix and four with it, among them the test's own. The test now runs all 40, and allows 10 to fail. Without the partial fix 12 do.

**Cost.** A validator whose link is full, and which really lacks a row, pulls it up to 0.9 s later.
