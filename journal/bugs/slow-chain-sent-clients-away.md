# A slow chain sent clients away with 503

- **Bug:** 50
- **State:** fixed
- **Found by:** an independent review of the project's history
- **Tests:** `TestAFollowerThatIsChangingItsGatewaysSendsNoClientAway`, `TestNodesThatShareACoreSaveEveryPost`, `TestAFollowerWhoseNewGatewaysAreSlowToConnectSendsNoClientAway`, `TestAFollowerHangsUpASourceThatItHasLeftOnceAnotherAnswers`

**How it showed.** With 60 simulated nodes on one core and no fault, followers said that no peer heard a quorum. They did on four of eight other seeds of that test.

**Cause.** A follower gives up standbys whose heartbeats are late. Until new ones answered it had no session with a validator and no upstream, and it judged by its open sessions alone.

**Fix.** A peer's word that it hears a quorum holds for 2.5 s, also if the session ends, unless another says that it is cut off. None of those eight seeds then sent a client away. One later path did, in which a follower had no source for 3.2 s. Holding the word longer for peers whose heartbeats were late changed nothing there, and was taken out. Holding it longer for all would break the 4 s.

So a follower now hangs up no source that is alive and hears a quorum until another has answered, and its last upstream stays a source until it has a new one. Their keepalives then carry their word.
The test of that path had ended the sessions itself, as a peer's death does, which must bring a 503. It now ends those that the follower hangs up, and waits three times as long.

**Cost.** If a follower's only sources ended just before they would have said that they are cut off, its 503 took up to 5 s and not 4. That is [bug 131](a-followers-503-came-a-second-late.md).
A follower keeps a few sessions longer. If the loops of all its sources hang while their keepalives go on, and no other answers, its 503 takes 20 s and not 6, as on a chain that is only slow.
