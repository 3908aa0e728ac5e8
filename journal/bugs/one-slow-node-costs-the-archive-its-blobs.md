# One slow node of three costs a proxy's archive its blobs

- **Bug:** 2605
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnArchiveKeepsUpBesideOneSlowNode`

**How it shows.** The first node took 2.5 s for each blob, and the rollup posted 30 a second. Of 100 confirmed frames, 81 expired unarchived. With the default window the node must stay slow for about four weeks. The proxy now reports that it is behind.

**Cause.** `Client.Get` stays with any node that answers within 3 s, and the archive makes 32 reads at once. Only `Follow` leaves a slow node.

**Suggested fix, untried.** Ask a second node sooner, and prefer the faster. That also covers bug 2616.
