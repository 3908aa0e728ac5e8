# A quorum denied a block that an order carried over

- **Bug:** 13364
- **State:** fixed
- **Found by:** a model that tested the fixes of orders and recoveries
- **Tests:** `TestACarriedBlockCountsInAValidatorsHead`

**How it showed.** Between an order and the commit of its carried block, a repeat of a record in that block got 409, and was then committed. With a long block interval its blob got 404. The fix of [bug 13350](an-order-could-not-keep-a-locked-block.md) had caused both.

**Cause.** A validator's head counted a locked block, and not a carried one. So a quorum confirmed that the chain ended below it.

**Fix.** It counts both. Such reads wait for the block.
