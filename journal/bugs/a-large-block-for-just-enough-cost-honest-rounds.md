# A large block that was dealt to just enough validators cost honest rounds

- **Bug:** 841
- **State:** partly fixed
- **Found by:** the adversary's saved attacks, played on a wide chain
- **Tests:** `TestALargeBlockForJustEnoughCostsNoHonestRoundOnOtherSeeds`
- **Known issue:** A lying proposer that gives a block of several MiB to just enough validators can cost the next honest proposer its round, while the others pull it. No answer is false.

**How it showed.** Among 13 validators, a liar's block of 3 MiB was followed by a height of 6.6 s.

**Cause.** Those who were left out waited for as long as the shards of such a block may take, though none was coming. They then pulled a quarter of it at a time, and received nearly three copies.

**Fix.** A decided block is pulled once no shard has come for 250 ms, and at least two rows at a time.

**What is left.** The pull now takes 0.7 s, and the next round allows 0.625, so one honest round in 14 heights was still lost. A liar's block of tens of MiB still takes as long to pull as the link needs for up to three copies, and no test plays that.
