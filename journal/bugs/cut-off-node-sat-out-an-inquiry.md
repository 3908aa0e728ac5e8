# A node that had just been cut off sat out the five seconds of an inquiry

- **Bug:** 103
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestNoRequestWaitsForAQuorumOnceTheNodeKnowsThatItIsCutOff`

**How it showed.** A post that the node's registry refused got its 503 6 s after a cut, and a read of an absent blob cost a client with three nodes 5 s. The first came with the fix for [a stale registry](stale-registry-refused-a-valid-post.md).

**Cause.** A request that waits for an inquiry or a block looked at the node's state only once, before the wait.

**Fix.** The wait ends as soon as the node says that it cannot commit. That takes up to 3.5 s, so the client also stops waiting for a node that lags, once most others have refused a read. That part has no test in the project.

**Cost.** A waiting request reads the status four times a second. Not measured.
