# After the retention had fallen, a key was erased while an order could need it

- **Bug:** 7064
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestNoKeyIsErasedWhileAnOrderCanReturnToItsCharter`, `TestARivalOfRetiredKeysStopsANodeWhileAnEarlierAndLongerWindowLasts`

**How it showed.** A charter lowered the retention from 18 days, and a validator rotated. One short window later it erased its old key. An order back to that charter was still accepted, and the chain could make no block.

**Cause.** The erasure went by the retention of the key's last charter alone. Blocks expire in order, and an order's depth counts the charters from the first on.

**Fix.** A key goes only once its last charter and all earlier ones have expired. The guard against forks had the same shortcut, and now asks the same.
The rule for unsigned proposals stays, since it decides which blocks are valid.

**Cost.** After a fall of the retention, retired keys stay until the longer window has passed.
