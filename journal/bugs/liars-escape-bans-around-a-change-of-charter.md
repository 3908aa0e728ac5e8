# Liars escape bans around a change of charter

- **Bug:** 7221
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAForgerIsBannedAtTheStartOfACharter`

**How it shows.** No peer is banned in a charter's first 64 heights. One that states no charter is not banned in the 64 before either. What it forges is still dropped, and its budgets hold.

**Cause.** An honest peer's standing overtakes the bulk that it sent under the last charter, and nothing in that bulk says so. `sessions.excuses` therefore excuses everybody for a while.

**Why it is open.** A shorter excuse would risk banning honest peers, which is worse. An exact one needs a mark in each class of frames, and nodes of 1.0.0 send none, so a liar could pose as one of those.

**An attempt.** Without the excuse for the first 64 heights, the test's forger is banned, and the simulator's default seeds with charters pass. We left that out. By our reading a liar could still claim the excuse of bug 6420 for all but a false signature, and so few seeds do not show that no honest peer is banned.

**Why no rule can end it while 1.0.0 is a peer.** An honest node of 1.0.0 that is behind calls, takes us to be under the first charter, sends bulk, and moves on. Its standing overtakes that bulk. A liar can send the same bytes at the start of every session, so whatever spares the one spares the other. Limiting the excuse to 30 s after a peer's move would pass the marked test, but a liar would only have to call again that often.
