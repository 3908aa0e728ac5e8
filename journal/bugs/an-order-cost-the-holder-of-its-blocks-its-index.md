# An order that undid a charter cost the holder of those blocks its index

- **Bug:** 2504
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAStartWithoutTheTipsChartersLosesNothing`, `TestAnUnknownCharterIsNoDamageAndHidesNone`, `TestAGivenUpStoreIsVerifiedByItsOwnBranch`, `TestAnOrderThatBringsACharterBackReachesANodeThatRefusesThatCharter`

**How it showed.** An archive had blocks above an order, with a rotation among them. Once it heard of the order it could neither start nor be rewound, and no second order could keep its blocks.

**Cause.** As in [bug 2506](a-restored-node-threw-its-index-away.md), with a charter that the order had taken away.

**Fix.** The same. A rebuild must not wait for the charter, as was first suggested, since a void one never comes. `verify`, `last-block` and `rewind` go by the charters of the store's own branch.

That was not enough for a second order. It could then be written, but did not spread: a peer is sent an order only once it has the sender's charter, and the first order made it refuse that charter. A node now answers such an order with its own.

**Cost.** A store whose tip is under a void charter is not pruned until it is rewound. One that 1.0.0 has left without an index must be started once before `rewind` or `order`.
