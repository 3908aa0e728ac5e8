# A node that had missed a rotation was banned

- **Bug:** 10604
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestACallerThatTakesAValidatorForAStrangerIsNotBanned`

**How it showed.** A validator rotated its keys while a node was down. About once in a hundred returns of that node, the validator banned it for 10 s, for a "malformed frame".

**Cause.** The node had learned the charter, and was still writing it. So it dialed the new key, and then took that for a stranger's. The validator had the lower key, and so had begun the session with its hello. It read the node's refusal as a frame. The handshake held back a refusal at that point only if it came from `admit`.

**Fix.** A refusal of the arbiter's last hello is logged, and not sent.

**Cost.** None. The node still calls again only after a second or two, by when it has written the charter.
