# A node with storage.keep dropped what it was to keep in a second jump

- **Bug:** 16
- **State:** fixed
- **Found by:** an independent review of the store
- **Tests:** `TestAKeeperLosesNothingInAFastForwardAndFillsInWhatItSkipped`, `TestAFastForwardDropsNothingInsideALongerKeep`

**How it showed.** A new node had jumped and fetched half the window when it was cut off for longer than the chain's retention. It jumped again, and gave up all that it had fetched.

**Cause.** After a jump the guard on its window was lifted until it had caught up, however much it held by then.

**Fix.** A jump gives up nothing that is inside the store's own window. A first fix had the node wait instead, which was bug 125.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md).
