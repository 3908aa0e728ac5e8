# A validator overlooked its own forgotten vote in a polka

- **Bug:** 4
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestAnOldDiskIsNoticedInThePolkaOfAnAnswer`, `TestAPolkaOfAnyHeightShowsAForgottenVoteAndIsRemembered`

**How it showed.** A validator on an old disk was shown its own prevote inside the polka of an answer. The blob was slow, and it prevoted nil at the same position.

**Cause.** Nothing looked for its own vote in a polka, and peers did not remember a vote that had reached them only in one.

**Fix.** Every polka, in an answer, a report or a seal, is searched for a vote that the record does not explain, and its other votes are remembered for their signers.

**Cost.** Not measured. Polkas travel only after a failed round or a start.
