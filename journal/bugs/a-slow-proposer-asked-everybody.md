# A slow proposer asked everybody for the same posts

- **Bug:** 4003
- **State:** fixed
- **Found by:** playing `TestNodesThatShareACoreSaveEveryPost` on other seeds
- **Tests:** `TestAProposerThatGetsNoAnswerDoesNotAskEverybody`

**How it showed.** Under a backlog, one proposer among 50 fetched 70 blobs for a block of six, and received 114% of the bound on work.

**Cause.** Its requests became overdue because it read slowly. Each validator that was late let it ask three more, without end, and a draw by lot came on top of that. Those rules are meant to get past liars.

**Fix.** Nobody stands in or is drawn once six of the validators that owe bytes must be honest. The usual requests, one for each post, go on. The same run then had 82%.

**Cost.** If more validators withhold than can lie, by six or more, a proposer gets past the rest one block's worth at a time.
