# One flipped bit in `ages.json` made a node say 410 for every blob

- **Bug:** 2406
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestAnEdgeThatTheHeadersDoNotBearOutIsJudgedAnew`

**How it showed.** A digit of the window's edge changed. The node was live at height 382, with its window starting at 903.

**Cause.** The node checked only the block as of which the edge had been judged.

**Fix.** An edge counts only if the headers allow it as of that block, under that block's charters. Otherwise it is judged anew. A damaged age can still move the edge, but never before the receipts' dates.

**Cost.** None.
