# After an order, a node on an empty disk said 409 for a committed registry

- **Bug:** 413
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestANodeThatIsBehindCallsNoCommittedRegistryStale`

**How it showed.** A registry was committed, and an order kept its block. Sent again to a node that had the order and an empty disk, it got 409, "this one changes nothing". Once that node had caught up, it gave the receipt.

**Cause.** A node with an order refuses every registry of an earlier era, however far behind it is. The API then took "not in my store" for "never committed".

**Fix.** The API looks the registry up as it does a blob. It gives a receipt at once, but says 409 only once a quorum has shown that the node is current.

**Cost.** A 409 takes a round trip to the validators, as a 404 does. A node that is behind, cut off or stalled says 503 instead.
