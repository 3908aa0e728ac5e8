# A revocation was never reported through the node that it revokes

- **Bug:** 73
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestAChangeIsReportedThroughTheNodeThatItRevokes`

**How it showed.** The runbook's own example waited for its whole timeout, and exited with 5.

**Cause.** The client waited for the first block that the change governs. The follower is dropped one block before that.

**Fix.** The block before it already names the registry that follows, and is the proof. The client waits up to 3 s for the next all the same, so that other nodes have followed.

**Cost.** Through the revoked node the command takes those 3 s.
