# A liar passes off a recent receipt as the newest

- **Bug:** 5019
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestNoNodeCanPassOffAnEarlierReceiptOfTheRetryWindowAsTheNewest`, `TestOneLiarDoesNotLowerTheEarliestHeightOfARefusal`

**How it shows.** The same bytes are saved in two namespaces, seconds apart. One node of three replays the first receipt, and the client's `Receipt` returns it as the newest. One node can also lower the `earliest_height` of a refusal. A reader that resumes there is refused again.

**Cause.** `lastCopy` asks no second node about a receipt from within the retry window. `merge` takes the lowest height, so that no liar can make a reader skip blocks.

**Suggested fix, untried.** Ask a majority about recent receipts too. Believe a lower height only from a node that serves that block.
