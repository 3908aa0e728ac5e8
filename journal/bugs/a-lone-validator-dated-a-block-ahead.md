# A lone validator dated a block 1.6 s ahead

- **Bug:** 12906
- **State:** open
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestALoneValidatorWhoseDiskRecoversDatesNoBlockAhead`

**How it shows.** In seed 280436025 the only validator's fsyncs take 0.4 s for a while. Just after that it commits a block that is dated 1.59 s ahead, where the clock bound is 50 ms. `e22d41e2` does the same.

**Cause.** By reading, a proposer dates a header for when its disk will let it leave, and that estimate outlasts the slow spell. Other validators would hold the block back, but it has none. No fix has been tried.
