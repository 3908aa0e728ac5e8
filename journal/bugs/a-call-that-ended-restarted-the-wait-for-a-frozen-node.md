# A call that ended restarted the wait for a frozen node

- **Bug:** 940
- **State:** fixed
- **Found by:** Harbor's load on 15 machines, with an entry node frozen
- **Tests:** `TestACallThatEndsDoesNotMakeAnotherWaitAnewForAFrozenNode`

**How it showed.** Some batches reached a second node after 2.0 to 2.2 s, where the client's constants give 1.3. The slowest waited 3.3 s in all, and the limit is 3.

**Cause.** All calls share one request for a node's status, and find against the node once that has taken 750 ms. But the request ended with the call that had begun it, and the others then counted anew.
The test takes 2.0 s with that fault. That it was the cause on those machines is inferred from the equal figure.

**Fix.** The request lasts while any call does. A first version let it outlive them all, and left goroutines behind for 2 s.

**Cost.** None.
