# A void charter stops a client after an unsigned order

- **Bug:** 7800
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestAVoidCharterStopsNoClientThatIsToldOfALaterUnsignedOrder`

**How it showed.** A signed order undoes a charter, and a later order is unsigned. A new client or proxy with the right `--settled-through` lists one follower that has missed both. It learns the void charter, saves it in its checkpoint, and never follows the chain. So does a client that knew the charter and missed the first order. `0b488b05` has it too.

**Cause.** A client obeys an order only with a block of that order's era. The last order is unsigned, so it never uses the signed one before it, and nothing drops the charter.

**Fix.** If a block of the era that it is told of does not fit its charters, the client tries the signed orders that it has missed, on a copy. It obeys them if the block then verifies. It already did so to check a later signed order.

**Rejected.** To drop whichever charters the block's branch lacks. Retired keys could then make any client with `--settled-through` forget its validators. The operator's signature now has to void them.
