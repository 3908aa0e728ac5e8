# The rounds that a launch skips looked like failures

- **Bug:** 573
- **State:** fixed
- **Found by:** a trial as an operator
- **Tests:** `TestANodeOutlivesSIGHUPAndExplainsTheRoundsOfALaunch`

**How it showed.** A healthy launch of four validators logged `round=68`, and the explorer counted those rounds as failed.

**Cause.** Validators that start together skip rounds. Only the metric left those out.

**Fix.** The log and `barge status` give the failed rounds beside the number, and say that the skip is normal. The explorer counts by the status's `rounds_per_skip`. Logging the remainder as `round` was rejected, since it would differ from the certificate's.

**Cost.** None.
