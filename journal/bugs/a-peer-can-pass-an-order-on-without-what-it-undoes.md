# A peer can pass an order on without the charters and orders that it undoes

- **Bug:** 12452
- **State:** open
- **Found by:** the fixes of [bug 10901](an-order-from-old-backups-ran-beside-the-later-validators.md) and [bug 7781](validators-that-missed-an-order-did-not-wait-for-its-era.md), of which it is the rest
- **Tests:** `TestAnOrderFromALiarStillWaitsForTheChartersThatItUndoes`

**How it shows.** A quorum that has never seen a later charter or order gets the new order only from peers. If a Byzantine one is first, and leaves those out, the era does not wait for their validators, and both can commit. An honest peer leaves out unsigned orders, and all but the last two signed ones. This was shown on the messages, and not on the real programs.

**Cause.** The operator's signature covers neither list, since deployed contracts check the order's format.

**What would fix it.** A second signature over both lists, without which a validator takes a peer's order, but does not begin its era. An order that an earlier release has signed then needs its file at a quorum, and a node must store the lists when they come later. That was not built. To merge in the lists of later peers is not enough, since the liar may be the only node that was given the file.

Until then the manual has the file copied to every validator.
