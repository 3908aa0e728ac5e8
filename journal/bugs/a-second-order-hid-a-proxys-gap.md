# A second order hid a proxy's gap

- **Bug:** 3204
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnOrderThatReturnsToABranchFindsTheGapThatItHad`

**How it showed.** After an order that returned to the first branch, the archive lacked four frames and reported no gap.

**Cause.** The second branch had filled the gap's heights. The proxy took all heights below the highest kept block for complete.

**Fix.** A new era makes every height unchecked.

**Cost.** Each order reads the archive once.
