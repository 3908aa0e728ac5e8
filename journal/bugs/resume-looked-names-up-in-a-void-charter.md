# `barge resume` looked names up in a void charter

- **Bug:** 7783
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestResumeGoesByTheCharterThatTheNodesOrderReturnsTo`

**How it showed.** A signed order undid a replacement of the validators, and the status asked for `barge resume`. That failed with `no validator has the name "v000"`, until the operator's checkpoint was deleted.

**Cause.** The checkpoint had the void charter. A client obeys an order only with a block of its era, which could not come before the resume.

**Fix.** The command looks the names up in a copy of the charters that obeys the status's signed order. It saves nothing of that.

**Cost.** None.
