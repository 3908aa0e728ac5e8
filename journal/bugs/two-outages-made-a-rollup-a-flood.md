# Two outages in a row got a lawful rollup proved a flood

- **Bug:** 129
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of the way of a post
- **Tests:** `TestOutagesAddUpUntilTheirBacklogIsGone`, `TestAProofFromTheLastOfSuchOutagesIsVoid`, `TestTheBacklogOfTwoOutagesInARowHasRoom`
- **Known issue:** If outages follow each other before a rollup's backlog is gone, and add up to over five minutes, its share covers only five minutes of that backlog. The rest can get 429, and must be posted again.

**How it showed.** In the simulator two outages of 190 s had 8 s of blocks between them. Of a lawful rollup's 704 posts, 653 were passed over by more than three honest blocks, and it got 429 2,861 times.

**Cause.** Proofs of a flood were ignored only after one outage of over five minutes. But backlogs add up, and clients sign them anew. A ledger also holds five minutes at most.

**Fix.** Outages add up until the chain has shown that nobody is waiting, and a proof from the last of them is void. In the same run no post is then passed over, but 1,101 answers are still 429. The ledger's limit remains: a longer one would give a flood as much more.

**Cost.** After such outages no flood is held to its bucket for ten minutes. A node that restarts between them counts only the later ones.
