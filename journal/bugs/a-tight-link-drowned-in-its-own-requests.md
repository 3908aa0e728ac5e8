# A validator on a tight link falls behind by its own requests

- **Bug:** 4005
- **State:** partly fixed
- **Found by:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`, once another change had altered its course
- **Tests:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`, `TestAFullLinkLeavesTheNextHeightsToLiveTrafficUntilThatStops`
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

**A second partial fix.** By `f9313310` eight or nine of the 40 seeds failed, so any neutral change could pass the limit. Counting the bytes by kind showed what keeps the validator behind once it has slipped: it syncs the very blocks whose shards are on their way, and the two together need the whole link. Sync already left such heights to the stream, but only after slow replies had shown that the link was tight, and those replies were the harm. Now a full downlink is enough, for 1.5 intervals after the last needed row.

| Tried | Of 120 seeds, fail | Seconds over two blocks behind, of 960 without a pause | MB synced in those |
|---|---|---|---|
| Nothing | 20 | 61 | 101 |
| Decline shards when three behind on a full link and gaining slowly, until one behind | 11 | | |
| The same, until two behind with room on the link | 14 | | |
| The same, only within eight heights of the tip | 14 of the first 80, as with nothing | 56 | 103 |
| Leave the heights to the stream for 0.8 s; 1.15 s; 2.5 s | | 47; 32; 31 | 81; 59; 47 |
| **For 1.5 s** | 15 | 18 | 41 |

With the second form of declining, `TestARegionReturnsOverLossyLinks` took 12.1 s for its 9, as [earlier forms did](a-validator-on-a-tight-link-never-catches-up.md). The figures are noisy: 1.5 s is the best of four values on the same 12 seeds, and the count of failed seeds has fallen by little more than chance. At one seed in eight, over 10 of 40 fail about once in a hundred changes.

**What is left.** In its own turns it still gets many blobs twice, as stripes and whole. In one trace it then lacked one row, which three peers that had moved on did not send, and its sync replies took up to 3 s.

**Cost.** A validator whose link is full, and which really lacks a row, pulls it up to 0.9 s later, and syncs it up to 1.5 intervals later. Chains with larger blocks than the default are not affected.

**Why it stays.** Five of the 40 seeds fail at `77f044cd`. Over twenty further mixes differed by no more than chance, and the manual asks for a link of four times the chain's rate.
