# A large block that was dealt to just enough validators cost honest rounds

- **Bug:** 841
- **State:** fixed
- **Found by:** the adversary's saved attacks, played on a wide chain
- **Tests:** `TestALargeBlockForJustEnoughCostsNoHonestRoundOnOtherSeeds`

**How it showed.** Among 13 validators, a liar's block of 3 MiB was followed by a height of 6.6 s.

**Cause.** Those who were left out waited for as long as the shards of such a block may take, though none was coming. They then pulled a quarter of it at a time, and received nearly three copies.

**Fix.** A decided block is pulled once no shard has come for 250 ms, and at least two rows at a time.

**A second cause.** The pull then took 0.7 s, and the next round allowed 0.625, so five games of ten still lost an honest round. No wait allowed for a voter that was still pulling the parent.

**Its fix.** After a large block, the waits for votes last until those who were left out can have pulled it, as long as a validator that is heard has yet to vote. The limit of a slow turn allows for that too. Forty games of forty now lose no honest round. Waiting as long for a proposer that says it is behind saved no further round, and was not kept.

**Cost.** A liar whose turn follows a large block can hold it until 5Δ + 2S after that block's commit, and 2Δ more, without being punished. That is 1.9 s at most. No test plays a liar's block of tens of MiB, and links that cannot carry a full block in an interval can still lose the round.
