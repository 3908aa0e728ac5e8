# A follower's 503 came a second late

- **Bug:** 131
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAFollowerWhoseSourcesEndInAnOutageSaysSoWithinFourSeconds`, `TestTheWordOfASourceThatAFollowerHasLeftIsNotCutShort`, `TestAFollowerWhoseSourcesFreezeInAnOutageSaysSoWithinFourSeconds`, `TestAWarningOfAnOutageIsPassedDownAtOnce`, `TestAFollowerWhoseLineFreezesNodeByNodeSaysSoWithinFourSeconds`, `TestAFollowerWhoseLineIsKilledNodeByNodeSaysSoWithinFourSeconds`, `TestALineThatPausesNodeByNodeSendsNoClientAway`
- **Known issue:** If the quorum is lost, and a follower's upstream is another follower whose own sources freeze or are killed, and a second or two later that upstream and the follower's standbys are lost too, its 503 takes up to 5.5 s and not 4. Each further node of the line that is lost in its turn adds up to 1.5 s. For freezes no fix is possible that sends no client away on an overloaded chain. For kills one is untried: to call again, and take a refused call as the end of that word.

**How it showed.** In a scripted test the follower's only source ended 2.4 s into an outage. At 4 s the follower still took posts.

**Cause.** Since the fix for [a slow chain](slow-chain-sent-clients-away.md), a peer's word that it hears a quorum outlasts its session by 2.5 s. That word can itself be 2.5 s old.

**Fix.** A node that has heard no quorum for 1.5 s *wavers*, and says so in a heartbeat at once. Its word then lasts 1.5 s from its last sign of life, and otherwise 2.5 s, whether it freezes, is killed or is left. A follower wavers as soon as all its sources do.
That replaces a shorter word for sessions that end. The tests' source is now a real validator, since a script sends no warning, and it is lost at every tenth of a second.

**What remains.** A node cannot waver before a keepalive is due, or it would in every slow height. So each node of a line can hide 1.5 s if it freezes just before it would have warned.
Kills do the same, 5.25 s in a test, since a word outlasts its session by as long as it does a silence.

**No fix is possible for freezes.** Take a line of a validator and two followers. In one run the quorum is lost at 0 s, the validator freezes at 1.4 s, and the first follower at 2.8 s.
In the other nothing is lost: the other validators, then this one, and then the first follower each get no processor for those 1.4 s, and go on. Until it stops, each node is given the same in both runs, and so sends the same, whatever fields a heartbeat has and however often it is sent.
So at 4 s the last follower has been given the same. The promise asks for 503 in the first run, and forbids it in the second, where the chain is only overloaded: that was [bug 50](slow-chain-sent-clients-away.md).
`TestALineThatPausesNodeByNodeSendsNoClientAway` is the second run. A longer line needs ever shorter pauses, so no other timing helps.

**That is not shown for kills.** A machine that vanishes looks like a freeze. But where only the process is killed, its machine refuses the next call, as an overloaded one does not. A follower could call each source that it has lost, and drop its word at a refusal.
That has not been tried: today the follower mostly does not call it again, and the transport does not report a refusal. It would cost a 503, sooner than now, whenever a follower's only source restarts on a healthy chain, which no promise forbids.

**Cost.** One more field in a heartbeat, in protocol `/barge/3`. A follower says 503 if all its sources waver and are then silent for 1.5 s.
