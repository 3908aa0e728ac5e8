# A follower's 503 came a second late

- **Bug:** 131
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAFollowerWhoseSourcesEndInAnOutageSaysSoWithinFourSeconds`, `TestTheWordOfASourceThatAFollowerHasLeftIsNotCutShort`, `TestAFollowerWhoseSourcesFreezeInAnOutageSaysSoWithinFourSeconds`, `TestAWarningOfAnOutageIsPassedDownAtOnce`, `TestAFollowerWhoseLineFreezesNodeByNodeSaysSoWithinFourSeconds`, `TestAFollowerWhoseLineIsKilledNodeByNodeSaysSoWithinFourSeconds`, `TestALineThatPausesNodeByNodeSendsNoClientAway`, `TestNoTwoKillsInALineDelayThe503`, `TestAFollowerWhoseWitnessIsCutOffAndKilledSaysSoWithinFourSeconds`, `TestAKillAndThenAFreezeInALineDelayNo503`, `TestAnUpstreamThatFindsANewSourceTakesBackTheEndOfItsWord`

**How it showed.** In a scripted test the follower's only source ended 2.4 s into an outage. At 4 s the follower still took posts.

**Cause.** Since the fix for [a slow chain](slow-chain-sent-clients-away.md), a peer's word that it hears a quorum outlasts its session by 2.5 s. That word can itself be 2.5 s old.

**Fix.** A node that has heard no quorum for 1.5 s *wavers*, and says so in a heartbeat at once. Its word then lasts 1.5 s from its last sign of life, and otherwise 2.5 s, whether it freezes or is left. A follower wavers as soon as all its sources do.
That replaces a shorter word for sessions that end. The tests' source is now a real validator, since a script sends no warning, and it is lost at every tenth of a second.

**A second fix, for kills.** They did the same as freezes, 5.25 s in a test, since each word outlasted its session. Now what a peer says while it wavers ends with its session, and only what it said before outlasts that.
In an outage the whole line wavers from 1.5 s on, so no word that outlasts a session is later than that, and each ends by 4 s. The same holds for the word that makes a follower's commits count.
Calling the peer again is not needed: a session that ends shows as much as a refused call, and overload only makes sessions silent, since a follower keeps its last source.

**A third fix, for a kill and then a freeze.** The follower whose sources had been killed wavered until their word ended. If it froze just before that, the next one believed it for 1.5 s more.
Now a follower that wavers, and whose sources have all gone, are cut off or have named their end, names its own end in its heartbeats. Its word lasts no longer than that, and a new source makes it take that back at once.
So the follower below gives up when its upstream would have. A source that is only silent never counts as gone, so overload alone changes nothing.

**What remains.** A node cannot waver before a keepalive is due, or it would in every slow height. So each node of a line can hide 1.5 s if it freezes just before it would have warned.

**No fix is possible for freezes.** Take a line of a validator and two followers. In one run the quorum is lost at 0 s, the validator freezes at 1.4 s, and the first follower at 2.8 s.
In the other nothing is lost: the other validators, then this one, and then the first follower each get no processor for those 1.4 s, and go on. Until it stops, each node is given the same in both runs, and so sends the same, whatever fields a heartbeat has and however often it is sent.
So at 4 s the last follower has been given the same. The promise asks for 503 in the first run, and forbids it in the second, where the chain is only overloaded: that was [bug 50](slow-chain-sent-clients-away.md).
`TestALineThatPausesNodeByNodeSendsNoClientAway` is the second run. A longer line needs ever shorter pauses, so no other timing helps.

**Cost.** One more field in a heartbeat, in protocol `/barge/3`. A follower says 503 if all its sources waver and are then silent for 1.5 s, or if they have wavered for 2.5 s and their sessions then end, as at a restart.
The third fix adds another field, in `/barge/5`. If an upstream loses all its sources and finds a new one just before its end, the follower below says 503 until that news arrives, if it has had no block for 2.5 s either.

**Since followers [pull](../pulling.md),** the upstream is a gateway, and neighbours' word counts for nothing. So a line of followers exists only where one has no validator among its gateways: its contacts are followers, or the validators are full or out of its reach.
