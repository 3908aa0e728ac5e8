# An abandoned opening fenced the sequencer that tried again

- **Bug:** 10707
- **State:** fixed
- **Found by:** a model that used Barge as a newcomer would
- **Tests:** `TestAnOpeningsBodyIsReadBeforeAnythingIsPosted`

**How it showed.** A client posted `{}` to `/epochs`, timed out in a short pause of the chain, and repeated. It got its epoch, and then 409 `fenced`, in 8 of 12 takeovers.

**Cause.** The body was never read, so Go's server did not notice the hang-up. The abandoned request lost to the repeat, and opened again.

**Fix.** Nodes and proxies read the body first. A relay that hides a hang-up can still cause this, which the route's description says.
