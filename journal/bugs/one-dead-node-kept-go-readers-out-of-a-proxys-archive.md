# One dead node kept Go readers out of a proxy's archive

- **Bug:** 12108
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAProofIsRelayedPastABadNode`

**How it showed.** With one of a proxy's three nodes dead, `barge watch --records --archive` got no expired record in 40 s, while the proxy's own stream gave all.

**Cause.** The proxy passed each request for headers to one node, the next in turn. A proof that takes three such requests always met the dead one.

**Fix.** It begins with a random node, and asks another after a failure or half a second.
