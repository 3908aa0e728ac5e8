# A node that was far behind counted as full

- **Bug:** 13250
- **State:** fixed
- **Found by:** the seeded test of operators' actions
- **Tests:** `TestTheGaugeOfFillingCountsDamage`

**How it showed.** An archive at block 221 of 380, and a new node that had yet to take its base, had `barge_filling` 0. So `BargeTooFewFull` counted such validators as holding the whole window.

**Cause.** The store's wholeness covers only the blocks up to its own tip. The other signals also need the node to be at the chain's.

**Fix.** The gauge is 1 too while the node knows of a commit more than eight blocks above its tip.
