# A full validator throttles the followers that it has refused

- **Bug:** 10803
- **State:** fixed
- **Found by:** a model that tested the limits of the data path
- **Tests:** `TestAFollowerThatWasRefusedForLackOfRoomIsReadOnceItHasAPlace`

**How it showed.** One validator had 150 followers, of which it takes 96. It was restarted, and 15 s later so were 64 followers. On a nearly idle chain, 5 of a rollup's 125 posts were then passed over by 11 to 27 blocks, and one got 504. A longer run recovered by itself after 70 s.

**Cause.** A follower that finds no place calls again every 2 s while it has under three gateways. After four, `Budgets.Proved` charges each handshake 7.5 ms, also if it is refused, and all followers share 8 ms a second. The same budget pays for frames, so a follower that then gets a place is not read until it has paid. The test shows that in the budgets alone, where the first post waits 14 s. On the real programs it was not traced which followers were in debt, but the run passed with that surplus a hundred times as large.

**Fix.** A follower's debt for handshakes is kept apart from its budget for frames, and is paid from a surplus of its own. It must be paid before the next handshake, so a follower that reconnects in a loop is bounded as before. It no longer keeps a session from being read, and callers no longer use up the surplus of the followers that have places.

**Cost.** Lying followers can use both surpluses, which is 8 ms a second more of a core on a default chain.

**Not changed.** A refused follower calls as often as before, and its handshake costs as much as a session.
