# After the upgrade, the signed `[fork]` order does not spread

- **Bug:** 2510
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignedCopyOfAnUnsignedOrderIsTakenAndPassedOn`

**How it shows.** A chain with `[fork]` settings was upgraded, and `barge order --in-force` was run at one node. The other four kept the unsigned order. `barge post` exited with 5 at each of them.

**Cause.** `Guard.OnOrder` ignores an order of the same era. A home does not prefer a signed copy among its own orders either.

**Suggested fix, untried.** Let a signed order replace an unsigned one that has the same era and block.
