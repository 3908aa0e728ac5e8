# A void charter stops a client after an unsigned order

- **Bug:** 7800
- **State:** open
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestAVoidCharterStopsNoClientThatIsToldOfALaterUnsignedOrder`

**How it shows.** A signed order undoes a charter, and a later order is unsigned. A new client or proxy with the right `--settled-through` lists one follower that has missed both. It learns the void charter, saves it in its checkpoint, and never follows the chain. So does a client that knew the charter and missed the first order. `0b488b05` has it too.

**Cause.** A client obeys an order only with a block of that order's era. The last order is unsigned, so it never uses the signed one before it, and nothing drops the charter.

**Way out.** Stop listing the stale node, and delete the checkpoint.

**Possible fix.** None has been tried. If a block of the told era does not fit the known charters, the client could verify it on its own branch, and drop the earlier eras' charters that this lacks. That needs a guard against retired keys, such as that of `isByReturnedOperator`.
