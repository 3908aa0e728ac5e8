# A node that was unsure of its branch called no request malformed

- **Bug:** 300
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestSuchANodeStillCallsAMalformedRequestMalformed`, `TestANodeThatMayBeOnAnAbandonedBranchSaysNothingOfTheChain`

**How it showed.** After a fork was settled, a node that could not tell yet whether its blocks were on the chosen branch answered `GET /v1/blobs/xyz` with 503 and "ask again", and not with 400.

**Cause.** That refusal came before a route had looked at its request.

**Fix.** It now comes where a route first needs the node's blocks or registry, as the refusal during a rebuild does. A test takes all routes from the node's own description, so none can leave it out.

**Cost.** Such a node reads a post's body before it refuses it, as a node that is catching up does. Nitro gets that refusal as a JSON-RPC error, like every other 503.
