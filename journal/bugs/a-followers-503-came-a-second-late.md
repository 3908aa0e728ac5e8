# A follower's 503 came a second late

- **Bug:** 131
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAFollowerWhoseSourcesEndInAnOutageSaysSoWithinFourSeconds`, `TestTheWordOfASourceThatAFollowerHasLeftIsNotCutShort`, `TestAFollowerWhoseSourcesFreezeInAnOutageSaysSoWithinFourSeconds`
- **Known issue:** If the quorum is lost, and all of a follower's standbys and its upstream then freeze or are silently cut off from it just before they would have told it, its 503 takes up to 5 s and not 4.

**How it showed.** In a scripted test the follower's only source ended 2.4 s into an outage. At 4 s the follower still took posts.

**Cause.** Since the fix for [a slow chain](slow-chain-sent-clients-away.md), a peer's word that it hears a quorum outlasts its session by 2.5 s. That word can itself be 2.5 s old.

**Fix.** The word lasts only 1.5 s after a session that the follower has not ended itself. That mends sources that are killed or stopped.

A source that freezes ends no session, and its silence means nothing until a keepalive is a second late. Left to try: a heartbeat that warns when its sender has heard no quorum for 1.5 s, after which a shorter silence counts.

**Cost.** If all of a follower's sources are killed on a healthy chain, it has 1.5 s to find another, or 2.5 s from its last block, before it answers 503.
