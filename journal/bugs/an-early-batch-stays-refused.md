# A batch that came too early stays refused

- **Bug:** 7521
- **State:** fixed
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestABatchThatCameTooEarlyIsStoredOnceTheChainIsHighEnough`

**How it showed.** A batch was refused for lying below a scope's first height. Once the chain was higher, the same bytes were still refused. The fix of bug 7463 extended this from one scope to all.

**Cause.** The store committed first, and compared afterwards. A repeat then got that block for a retry window.

**Fix.** It refuses before it commits, unless the chain's next block is high enough. It still compares afterwards, for repeats and orders.

**Cost.** A store needs its host to know the chain's latest block, if a first height is above 1. With one of a proxy's two nodes dead, a tester's median of ten stores was 1 to 2 s, against 0.25 s before. Going by the last block that the proxy has seen would avoid that, and bring this bug back just after an order.
