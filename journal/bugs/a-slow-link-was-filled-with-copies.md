# On a slow link, three nodes failed where one succeeded

- **Bug:** 89
- **State:** fixed
- **Found by:** a tester of the rollups' routes
- **Tests:** `TestASlowLinkIsNotFilledWithCopies`, `TestBodiesThatDrainUnseenAreNotAllSentAgain`, `TestANodeThatCrawlsAndThenHoldsEveryPostIsSoonLeft`, `TestReadsDoNotMakeAClientSendDrainingBodiesAgain`, `TestSmallPostsDoNotMakeAClientSendDrainingBodiesAgain`, `TestATransferThatHasEndedHoldsBackNoLaterCopy`

**How it showed.** Over 1 Mbit/s a payload of 2 MiB was sent twice or more, and the command often timed out.

**Cause.** The client took the time of its own transfers for the node's delay, and repeated every request at other nodes over the same link.

**Fix.** It watches its bodies move. Once one has taken over half a second, it repeats only one request in 8 s, until that one and those that waited with it are answered. While transfers to two nodes are slow it repeats one in 20 s. If a copy wins, the client moves, and the others follow once they have waited twice as long as the copy took, so a node that drips is still left. In 24 runs of 24 the case took 21 to 24 s and 2.4 to 2.7 MiB.

**What failed first.** The first fix kept the limit for a fixed time after a body was last read. But a body vanishes into its socket and drains unseen for up to 17 s, so the limit ran out while the link was full, and a tester saw the case fail in 7 runs of 11. Keeping the limit for each request that had waited during a slow transfer still failed in 4 runs of 16: later batches were repeated freely, and a copy every 8 s pushed the first ones past the 20 s that a node allows for a body.

**Reads.** A tester who attacked the second fix added a read every 200 ms to its test. Eight posts were then sent over ten times in 32 runs of 40, and at worst 17 times. A read passes a full link easily. When it won at another node the client moved, and every waiting post took that for a copy that had won, and followed. A small post did the same.
Reads, posts of up to 16 KiB and larger ones now each follow only a winner of their own kind, and each kind has its own copy in 8 s. The tests then passed in 100 runs of 100.
Posts of 17 KiB still led those of 128 KiB, so each doubling of size is now a kind of its own. A post follows only one that is at least half as large.

**Cost.** Against a node that drips, requests that were under way together wait until the first has been answered elsewhere, and for twice as long as that copy took. If two nodes drip, a request may wait 20 s instead of 8 s before it goes to the third. One copy is still sent, so a link that needs nearly all of the 20 s for the bodies that are under way can still have some refused and sent again. Posts of several sizes may have one copy for each doubling, which together are under three times the largest.
