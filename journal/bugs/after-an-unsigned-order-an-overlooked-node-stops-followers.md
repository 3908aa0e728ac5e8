# After an unsigned order, an overlooked node stops followers that lack it

- **Bug:** 5030
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAfterAnUnsignedOrderAnOverlookedNodeStopsNoFollower`

**How it shows.** A fork is settled by an unsigned order. A follower of the chosen branch has not been given it, is shown the old fork, and stops.

**Cause.** What is left of bug 295. The follower gets the same messages if a quorum that forked has made the era up, and must then stop.

**Why there is no fix.** The marked test and `TestANodeThatLacksAnOrderStopsForAnOlderForkAndNamesTheOrder` give a follower the same messages, but for the era's number, and want opposite things. Unsigned orders cannot be abolished: a lost operator's key is replaced only while the chain runs. An order that is signed later now [spreads by itself](the-signed-old-order-does-not-spread.md).
