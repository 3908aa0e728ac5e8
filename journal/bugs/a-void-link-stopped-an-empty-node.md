# After two orders, one old link stopped an empty node

- **Bug:** 3212
- **State:** fixed
- **Found by:** a model that followed the leads of the known issues
- **Tests:** `TestAnEmptyNodeGetsRidOfACharterThatAnEarlierOrderVoided`

**How it showed.** On real processes, an empty node was given the link of a charter that the first of two orders had voided, and never caught up.

**Cause, fix and cost.** It is [bug 1221](a-charter-that-an-earlier-order-voided-stopped-a-node.md), found a second time.
