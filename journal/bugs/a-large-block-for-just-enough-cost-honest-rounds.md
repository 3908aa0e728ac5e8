# A large block that was dealt to just enough validators cost honest rounds

- **Bug:** 841
- **State:** open
- **Found by:** the adversary's saved attacks, played on a wide chain
- **Tests:** `TestALyingProposerOfAWideChainCostsNoRoundButItsOwn`
- **Known issue:** A lying proposer that gives a block of several MiB to just enough validators can cost the next two honest proposers their rounds, while they pull it. No answer is false.

**How it showed.** Among 13 validators, a liar's block of 3 MiB was followed by a height of 6.6 s.

**Cause.** Those who were left out waited for as long as the shards of such a block may take, though none was coming. They then pulled a quarter of it at a time, and received nearly three copies.
