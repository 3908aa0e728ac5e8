# Failover is slow during slow uploads

- **Bug:** 7103
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestANodeThatFreezesDuringSlowUploadsCostsUnderThreeSeconds`, `TestBodiesThatDrainUnseenAreNotAllSentAgain`

**How it shows.** Eight uploads take 5 s on the client's link. If their node freezes they take 11 s longer, where C3 allows 3.

**Cause.** Since the fix of bug 89, a client whose transfers are slow repeats one of them elsewhere, and the others only once that has won.

**What failed.** The first attempt repeated all as soon as the node's status was late while another's came. The second waited until that status had timed out. Each passed the first test.
But a status also waits behind the client's own bodies, as on one HTTP/2 connection, and those drain from their socket unseen. A healthy node then looks frozen. In the second test eight posts were sent 17 times, which is bug 89: on a full link none then arrives in time. A late post is better than a failed one.

**Untried.** The kernel knows whether a socket drains, but that is not portable, and the caller may bring its own transport. It would also not tell the two cases apart behind a reverse proxy, whose socket drains while its node is frozen. So it stays.

**Cost.** None.
