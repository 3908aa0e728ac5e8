# Twenty liars that offered and stayed silent kept nearly every post out of the blocks

- **Bug:** 27
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block
- **Tests:** `TestOneWaitGetsPastAThirdOfTheValidators`, `TestAFloodThatFillsTheBlocksDoesNotLetLiarsStarveAnAuthor`, `TestFewIngressesAreDrawnIfMostOfThemMustBeHonestAndNoneWhileBlocksAreFull`

**How it showed.** With 20 liars of 61 that each made one offer every 20 s, 41 of 45 blocks were empty.

**Cause.** A proposer asked 1, 3 and then 12 origins, in the order of the ages that they claimed. Three waits take longer than a turn.

**Fix.** After the first wait it draws origins by lot: so many that six are honest on average if a third of the power lies, or else all. While the last eight blocks were full, honest nodes have a backlog and all would answer, so the draw is then only for authors in the commons that are starved.

**Cost.** After one late origin a proposer may fetch a post from each of about 45 origins of 120 at once, where it fetched three. Not measured on real machines.
