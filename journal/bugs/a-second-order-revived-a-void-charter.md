# A second order revived a void charter, and no validator started

- **Bug:** 2502
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheChartersThatCountAreThoseOfTheKeptBranch`, `TestASecondOrderRevivesNoVoidCharterAndItsLinkIsNotLost`, `TestARivalLinkMovesNothingAndNoOrderKeepsOneOfExpiredKeys`, `TestASignerDropsACharterThatAnOrderWhichItMissedHasVoided`

**How it showed.** An order undid a rotation, and the chain went on. After any second order, every validator exited with "order.json is not an order for this chain".

**Cause.** Charters form a tree, and were kept as a list that the last order cut by height. The cut was made only in memory, so each start learned the void link again. The second order kept a higher block, and so did not void it.

**Fix.** The history keeps every link. The charters that count are those which the order's kept header names, their ancestors, and those of the order's era.
A home obeys its order when it is loaded, so homes that still have the stale link start. A void link is copied to `HASH.given-up` before its number is freed.
An order's block is checked on its own branch, so an order can return to a charter that an earlier one voided. That branch may not part from the present one at a charter that has expired.
A node shows its remote signer the kept header too.

**Rejected.** Deleting void links, as the finder suggested: a corrected order needs them, and so does a store with given-up blocks. Obeying every earlier order in turn: in a model it was wrong on as many seeds as the old rule, 104 of 500.

**Cost.** Loading a home reads its order and verifies the kept branch's links again. So every command on a home fails if its `order.json` is damaged.

**Limit.** A header names a charter in force only by its ID. If both branches of a fork announced the same charter at different heights, a node of the abandoned branch keeps its own link until its `charters/` folders are moved aside.
