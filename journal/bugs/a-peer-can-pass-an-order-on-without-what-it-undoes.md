# A peer could pass an order on without the charters and orders that it undoes

- **Bug:** 12452
- **State:** fixed
- **Found by:** the fixes of [bug 10901](an-order-from-old-backups-ran-beside-the-later-validators.md) and [bug 7781](validators-that-missed-an-order-did-not-wait-for-its-era.md), of which it was the rest
- **Tests:** `TestAnOrderFromALiarStillWaitsForTheChartersThatItUndoes`, `TestNoEraBeginsByAnOrderThatAPeerHasStripped`, `TestAnOrderBringsTheOrdersThatItUndoesToANodeThatMissedThem`

**How it showed.** A quorum that had never seen a later charter or order got the new order only from peers. If a Byzantine one was first, and left those out, the era did not wait for their validators, and both could commit. An honest peer left out unsigned orders, and all but the last two signed ones. This was shown on the messages, and not on the real programs.

**Cause.** The operator's signature covered neither list, since deployed contracts check the order's format.

**Fix.** `barge order` also signs an annex, with those orders and the hashes of the blocks that announce those charters. A node that gets the order without it, or without a link that it names, stores the order as partial. It leaves the old branch, and signs nothing in the new era. That ends when a peer sends the rest, the file is copied to it, or the era has a block.

**Cost.** An order that an earlier release has signed needs its file at a quorum, unless its era has begun. So does one that undoes more than 16 charters, or about 50 orders. The message can be 8 KB longer.

**Not chosen.** To ignore an order without its annex would leave a node on the given-up branch, and a new node could not follow a chain with an older order. A tag in the ancestry's hash would need no second signature. But the same drafts could then give two orders of one era, if the operator's checkpoint had grown in between.
