# A newcomer kept a key that an order had voided

- **Bug:** 7661
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestANewcomerGoesBackToItsOwnKeyWhenAnOrderReachesIt`

**How it showed.** A follower became a validator, and rotated its network key. An order went back to before both, and reached it through a peer. It then stayed a guest until it was restarted, got no blocks, and said that its ticket was for another key.

**Cause.** A node that no charter names goes by the key that it already has. That was the one chosen at the start of the process, under the charters that the order had since voided.

**Fix.** The key is chosen anew after each order, as at a start.

**Cost.** None.
