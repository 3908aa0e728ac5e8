# An order did not wait for the era of an unsigned order

- **Bug:** 7780
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestAHomeRecallsTheUnsignedOrdersThatItsLastUndoes`

**How it showed.** A charter replaced all validators, and an unsigned order returned to the old ones. A second order returned to the newcomers while the old ones were cut off. Both sides gave receipts.

**Cause.** The [wait for an undone era's charter](an-era-begins-beside-a-charter-that-its-quorum-missed.md) went by the orders that a node knows, and after a restart those were only the signed ones.

**Fix.** A node also reads its copies of unsigned orders. A damaged copy counts as an order that went back to the genesis.

**Cost.** Such a second order needs `barge resume` if the first one's validators are gone.
