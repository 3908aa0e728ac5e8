# A lying upstream causes a moment of 503 at a late follower

- **Bug:** 447
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestALyingUpstreamSendsNoClientAwayBesideAnHonestGateway`, `TestAGatewayThatOnlyContradictsTheUpstreamDelaysThe503ForUnderSevenSeconds`

**How it showed.** It is what the fix of [bug 293](a-lying-upstream-sent-a-late-followers-clients-away.md) left, and was recorded only as a cost. That 503 is meant for a node that is cut off or whose chain has lost its quorum (T1, T2). In a scripted test the follower gave it for 1.7 s, while its other contact said throughout that it heard a quorum.

**Cause.** Its other contacts are stand-ins and not sources. Their word only makes it leave its upstream, after 1.5 s of 503.

**Fix.** While a gateway says with no doubt that it hears a quorum, a follower whose source says that it is cut off goes on taking posts, for 6.5 s at most. In that time it leaves that upstream, as before.
A gateway's word decides only what the follower tells its own clients. Its heartbeats still go by its sources, so no word travels by a second way, and no further search for rings is needed.

A follower whose gateways all agree with its upstream sees what it would in an outage, and says 503.

**Cost.** In a true outage a lying gateway delays the 503 by up to 6.5 s. It could already become the upstream, and is allowed 20 s.
