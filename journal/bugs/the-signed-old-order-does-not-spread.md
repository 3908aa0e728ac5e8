# After the upgrade, the signed `[fork]` order does not spread

- **Bug:** 2510
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignedCopyOfAnUnsignedOrderIsTakenAndPassedOn`

**How it showed.** A chain with `[fork]` settings was upgraded, and `barge order --in-force` was run at one node. The other four kept the unsigned order. `barge post` exited with 5 at each of them.

**Cause.** `Guard.OnOrder` ignores an order of the same era. A home does not prefer a signed copy among its own orders either.

**Fix.** The guard and the home both ask `Order.Replaces`, by which a signed copy replaces an unsigned order of the same era and block.

**Cost.** A node that gets the copy restarts its protocol state once, as for any order from a peer.
