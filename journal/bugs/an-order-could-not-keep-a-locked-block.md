# An order could not keep a block that was only locked

- **Bug:** 13350
- **State:** partly fixed
- **Found by:** the fix of [bug 13100](two-restores-forced-an-order-that-lost-a-receipt.md), of which it is the rest
- **Tests:** `TestAnOrderKeepsABlockThatIsOnlyLocked`, `TestAnOrderCarriesALockedBlockOver`, `TestAnOrderCarriesTheLockOfASignerOver`, `TestAnOrderCarriesALockedChangeOfTheRegistryOver`, `TestSeedsOfDisasters`

**How it showed.** Three machines of four are lost just after a receipt was given. The fourth has that block's lock and blobs, but not its commit. Only an order could go on, and it gave the block up.

**Cause.** An order names a commit, and a new era clears every lock.

**Fix.** The order [carries the block over](../carried-blocks.md). Its era commits the same header first, so the receipts' heights and hashes stay true.

**Cost.** The era waits for a validator that has the blobs. If that one is lost too, a second order gives the block up. A node that has the block's old commit must be rewound like any other with given-up blocks.

**What is left.** A block with a change of the registry or the charter is still given up, and named. Such a change is signed for one era, and a charter's link is checked against the era of its certificate, so the same header cannot be committed in another. So is a lock whose holder has lost the block below it, since a draft carries only a child of its own tip.
