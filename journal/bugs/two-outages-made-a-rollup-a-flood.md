# Two outages in a row got a lawful rollup proved a flood

- **Bug:** 129
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the way of a post
- **Tests:** `TestOutagesAddUpUntilTheirBacklogIsGone`, `TestAProofFromTheLastOfSuchOutagesIsVoid`, `TestTheBacklogOfTwoOutagesInARowHasRoom`, `TestAShareCoversTheWholeBacklogOfOutagesInARow`, `TestTokensFromBeforeTheLastFiveMinutesGoAfterAllOthers`

**How it showed.** In the simulator two outages of 190 s had 8 s of blocks between them. Of a lawful rollup's 704 posts, 653 were passed over by more than three honest blocks, and it got 429 2,861 times.

**Cause.** Proofs of a flood were ignored only after one outage of over five minutes. But backlogs add up, and clients sign them anew. A ledger also held five minutes at most.

**Fix.** Outages add up until the chain has shown that nobody is waiting or has [made them up](slow-heights-added-up-to-an-outage.md), and a proof from the last of them is void. A ledger keeps older tokens for as much as their sum exceeds five minutes.
Those give room like any other, and no proof counts against a namespace that has some. A flood has them too, so their posts go after all that need none: a backlog of up to five minutes is served as before.

The part of a backlog beyond five minutes takes turns with a registered flood's, by their shares. No order can do better, since [the two can be twins](backlog-was-marked-as-a-flood.md).

**Cost.** After such outages no flood was held to its bucket for ten minutes, nor until it had spent its older tokens, which was [bug 235](no-flood-was-proved-after-outages-in-a-row.md). A node that restarted between the outages counted only the later ones, which was [bug 196](a-restart-forgot-the-outages.md).
