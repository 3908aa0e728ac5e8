# A liar passes off a recent receipt as the newest

- **Bug:** 5019
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestNoNodeCanPassOffAnEarlierReceiptOfTheRetryWindowAsTheNewest`, `TestALiarPassesOffNoRecentReceiptWhileTheOtherNodeIsSilent`, `TestARecentReceiptNeedsOnlyOneNodeOfTwo`, `TestOneLiarDoesNotLowerTheEarliestHeightOfARefusal`, `TestALowerEarliestHeightStandsIfItsNodeHasThoseBlocks`

**How it shows.** The same bytes are saved in two namespaces, seconds apart. One node of three replays the first receipt, and the client's `Receipt` returns it as the newest. One node can also lower the `earliest_height` of a refusal. A reader that resumes there is refused again.

**Cause.** `lastCopy` asks no second node about a receipt from within the retry window. `merge` takes the lowest height, so that no liar can make a reader skip blocks.

**Fix.** Every receipt needs more than half of the nodes. That alone would stop a client that has two nodes and has lost one. So after half a second it also reads each block from a recent copy's up to a testified one, which proves where the last copy is.

An earliest height that is over 16 blocks below what most nodes name stands only if its node shows a certified block from near there. If a known archive fails to, the read ends as unavailable, since a higher height could make the reader skip what that archive has.
Honest windows differ by a few blocks as they move, so a liar can lower the height by that much, as a slow node does. One that does keep such a block looks like a node with a longer window.

**Cost.** `Receipt` and `PayloadReceipt` ask every node. Without a majority they read up to a retry window of headers. That was too slow ([bug 7420](a-receipt-was-slow-with-one-of-two-nodes-dead.md)), so they come as one stream.
