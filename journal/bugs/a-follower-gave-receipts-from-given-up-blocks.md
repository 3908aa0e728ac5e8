# A follower gave receipts from given-up blocks that it fetched during the post

- **Bug:** 12000
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestAReceiptFromAnOldBlockThatCameDuringThePostNeedsAQuorumsWord`

**How it showed.** After an order, a follower that lacked it started, and reached only one that had been overlooked. A rollup posted its lost data there again. The follower fetched the given-up blocks, and answered 200 from them.

**Cause.** A receipt needed a quorum's word only if its block had been there when the post came. Any later block was taken for news.

**Fix.** It also needs that word unless the block's date is within 7.5 s of the node's clock. No later era can have begun so soon after it. So a fresh post still waits for nothing.

**What is left.** The node's clock could be wrong by just the age of the given-up block, to within 7.5 s. To ask for the word at every post would close that, and cost the first post after each quiet while a round trip to a quorum.

**Cost.** At a node whose clock is off by more than that, or whose blocks take that long, a post waits for a quorum's word unless the node has had one in the last 15 s.
