# A charter that an earlier order had voided stopped an empty node

- **Bug:** 1221
- **State:** fixed
- **Found by:** reading the code
- **Tests:** `TestAnEmptyNodeGetsRidOfACharterThatAnEarlierOrderVoided`, `TestANodeUnderTheLastOrderTakesNoCharterThatAnEarlierOneVoided`

**How it showed.** An order voids a charter, and a second order later keeps a higher block. An empty node that was given the void charter's link could check neither that order nor any commit, and stood still. A model later showed it on real nodes, as bug 3212.

**Cause.** Nodes kept only the last order, which voided only what was announced above its own block.

**Fix.** The kept header chooses the charters: see [bug 2502](a-second-order-revived-a-void-charter.md). If a node lacks those, and its present operator has signed the order, it fetches the sender's links apart from its history. It keeps them only if they lead to the signed header.

**Replaced.** The first fix had nodes keep and exchange all earlier orders. But earlier releases have overwritten those, and unsigned ones never spread. It had rejected the kept header for fear of a history forged by a retired quorum. The operator's signature covers that header's hash, which rules that out.

**Cost.** A node that is behind when it hears of an order verifies the links twice.

**Limit.** If the operator's key changed between the two orders, a node that holds the void charter cannot check the signature. It needs a copy of `order.json`.
