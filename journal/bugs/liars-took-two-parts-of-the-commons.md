# Liars took two parts of the commons, and honest posts waited for minutes

- **Bug:** 1060
- **State:** partly fixed
- **Found by:** the adversary's search, as `late-junk`
- **Tests:** `TestLiarsThatFillTheirOwnBlocksGetNoSecondPartOfTheCommons`, `TestALightUsersBurstGoesAheadOfManyThatFloodTheCommons`, `TestAFloodOfTheCommonsLeavesNoSequencerBehind`

**How it showed.** 13 liars of 40 filled their own blocks with junk, and flooded the commons. Of 400 honest posts, 35 and 12 were unsaved after five minutes, in two seeds. `b930fe78` left 21 and 31.

**Causes.** A blob that nobody had signed was charged to nobody, so the liars had a third of all slots and an equal part of the rest too. And service faded within 16 blocks, so among many flooders a light user had no lead over them.

**Fix.** A proposer is charged for each blob of its block that has no single author. Service fades only with a block that has room, or that serves an author who has had two blocks' worth. [fair-commons.md](../fair-commons.md) has the figures.

**What is left.** A node that asks for more than an equal part still falls behind, and no order can prevent that: the liars could each post just as it does. Liars that sign their blocks' junk with one spare key also escape the charge.
