# SIGHUP killed a node silently

- **Bug:** 571
- **State:** fixed
- **Found by:** a trial as an operator
- **Tests:** `TestANodeOutlivesSIGHUPAndExplainsTheRoundsOfALaunch`

**How it showed.** Log rotation sent SIGHUP, and the node ended with nothing in its log.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** A node logs the signal and goes on.

**Cost.** A node that was started from a terminal outlives it.

**Checked.** A model-written second reading sent the signal to a real node, which went on. The test fails without the fix.
