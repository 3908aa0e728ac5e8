# Liars escape bans around a change of charter

- **Bug:** 7221
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAForgerIsBannedAtTheStartOfACharter`

**How it shows.** No peer is banned in a charter's first 64 heights. One that states no charter is not banned in the 64 before either. What it forges is still dropped, and its budgets hold.

**Cause.** An honest peer's standing overtakes the bulk that it sent under the last charter, and nothing in that bulk says so. `sessions.excuses` therefore excuses everybody for a while.

**Why it is open.** A shorter excuse would risk banning honest peers, which is worse. Limiting it to 30 s after a peer's move would pass the marked test, but a liar would only have to move or call again that often.

**An attempt.** Without the excuse for the first 64 heights, the test's forger is banned, and the simulator's default seeds with charters pass. We left that out. By our reading a liar could still claim the excuse of bug 6420 for all but a false signature, and so few seeds do not show that no honest peer is banned.

**Suggested fix, untried.** A peer could repeat its standing in each class of frames, and a node could drop that class unread until the repeat has come. Nodes of 1.0.0 are no longer peers, so nothing stands against that. But it holds shards back at each change of charter, and changes the transport and its simulation, for a liar whose forgeries are dropped and charged as it is.
