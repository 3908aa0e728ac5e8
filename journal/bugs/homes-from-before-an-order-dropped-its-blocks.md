# Homes from before an order dropped every block since

- **Bug:** 2103
- **State:** fixed
- **Found by:** a model that tested the signing record
- **Tests:** `TestHomesFromBeforeAnOrderWaitForIt`

**How it showed.** Four homes were put back, with no reboot, to before an order and 50 blocks. They went on in the old era, and a saved blob got 404.

**Cause.** Marked positions of any other era were dropped. That is right only for an earlier one.

**Fix.** A mark of a later era holds the validator back until it has that order or a later one, or the operator excuses it. The mark now names the era even before anything is signed in it. Otherwise a restore in the order's first 15 s would have left no trace.
The node does not stop, as it does for a record of a later era, because a peer may yet pass the order on.

**Cost.** After such a restore the operator must give the order again, or a later one.
