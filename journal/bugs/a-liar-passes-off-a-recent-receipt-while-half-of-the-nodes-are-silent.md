# A liar passes off a recent receipt while half of the nodes are silent

- **Bug:** 7111
- **State:** open
- **Found by:** a model that fixed [bug 7420](a-receipt-was-slow-with-one-of-two-nodes-dead.md)
- **Tests:** `TestALiarThatWithholdsBlocksPassesOffNoRecentReceiptWhileTheOtherNodeIsSilent`

**How it shows.** The same bytes are saved twice within the retry window. Of a client's two nodes, one is silent for 1.5 s. The other replays the first receipt, and withholds the second's block, or the client does not get that far in time. The client returns the first. It is genuine, but not the newest.

**Cause.** Without a majority, only the blocks since a copy can prove that it is the last. The client gives that a second.

**Failed attempt.** The fix of [bug 5019](a-liar-passes-off-a-recent-receipt-as-the-newest.md) waited for all those blocks. One crash then made honest lookups take 9 s or fail, which is worse. A short proof needs headers that commit to an index of commitments.
