# A node that had missed a charter could not start with the order

- **Bug:** 2508
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASecondOrderRevivesNoVoidCharterAndItsLinkIsNotLost`

**How it showed.** A follower was down during a rotation, and was given a later order. It exited with "order.json is not an order for this chain".

**Cause.** It had to verify the kept block before it could fetch the charter that the block names.

**Fix.** An order's file carries the links of its branch. So `barge order --draft` needs no checkpoint either.

**Cost.** The file grows by one link for each charter. A file of an earlier release has none until `barge order --in-force` writes it again.
