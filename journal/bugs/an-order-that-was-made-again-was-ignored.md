# An order that was made again with one more draft was ignored

- **Bug:** 591
- **State:** fixed
- **Found by:** a model-written attempt to break [signed orders](../orders.md)
- **Tests:** `TestAnOrderThatIsMadeAgainWithAForgottenDraftIsALaterOne`

**How it showed.** It was found by reading. An operator who has left out the draft with the most blocks makes the order again with it, as the runbook says. If that draft was not the last to be written, both orders had one era. Nodes would have ignored the second without a word, and given up the blocks that it kept.

**Cause.** An order took the latest era of its drafts, and each of those is the date at which it was written.

**Fix.** An order of several drafts takes the date at which it is made, if that is later. A single draft keeps its era, since it may be of the order in force.

**Cost.** None.
