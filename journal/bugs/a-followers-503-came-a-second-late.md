# A follower's 503 came a second late

- **Bug:** 131
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAFollowerWhoseSourcesEndInAnOutageSaysSoWithinFourSeconds`
- **Known issue:** If the quorum is lost, and all of a follower's standbys and its upstream then stop just before they would have told it, its 503 takes up to 5 s and not 4.

**How it showed.** In a scripted test the follower's only source ended 2.4 s into an outage. At 4 s the follower still took posts.

**Cause.** Since the fix for [a slow chain](slow-chain-sent-clients-away.md), a peer's word that it hears a quorum outlasts its session by 2.5 s. That word can itself be 2.5 s old.

**Fix.** None yet, and none has been tried. What is left to try: let the word outlast only a session that the follower has ended itself, or have a heartbeat say when its sender last heard a quorum.

**Cost.** None.
