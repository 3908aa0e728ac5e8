# A lying upstream causes a moment of 503 at a late follower

- **Bug:** 447
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestALyingUpstreamSendsNoClientAwayBesideAnHonestGateway`

**How it showed.** It is what the fix of [bug 293](a-lying-upstream-sent-a-late-followers-clients-away.md) left, and was recorded only as a cost. That 503 is meant for a node that is cut off or whose chain has lost its quorum (T1, T2). In a scripted test the follower gave it for 1.7 s, while its other contact said throughout that it heard a quorum.

**Cause.** Its other contacts are stand-ins and not sources. Their word only makes it leave its upstream, after 1.5 s of 503.

**Fix.** None was tried. Stand-ins could be sources, but a word that can come by several ways needs another search for rings, and a mistake there would put off a 503 that is due.

**Cost.** None yet.
