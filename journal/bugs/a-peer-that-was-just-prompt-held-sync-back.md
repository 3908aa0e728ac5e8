# A peer that was only just prompt held sync back

- **Bug:** 144
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of catching up
- **Tests:** `TestAPeerThatIsOnlyJustPromptCannotKeepANodeBehind`, `TestAPeerThatIsOnlyJustPromptCostsANodeOnlySeconds`, `TestTwoPeersThatAreOnlyJustPromptCostANodeOnlySeconds`
- **Known issue:** Two or more near followers that each answer just in time slow a node that catches up. In a test it took 42 s instead of 3 s.

**How it showed.** One follower sent true replies 0.8 s late. A validator that was 160 MiB behind took 11.9 s and not 2.2 s. In a test with very large blocks, the node lost ground.

**Cause.** Only slow replies count against a peer. The cheapest peer is asked for the lowest heights, so the window moved once for each of its replies.

**Fix.** A node that has risen in 10 s, but at less than four times the chain's pace, becomes wary, and the peer that it waits for must prove itself anew.
That mends the case in which it lost ground. For the case of 11.9 s, which is faster than that pace, a reply counts against its peer if it is 300 ms old, others have filled half the window, and nothing else is awaited from them.
A first attempt, which doubted every peer, broke the catching up of a region among liars.

**What is left.** With two such peers the test's node needs 42 s, and 46 s with three or four, against 7 s with one and 3 s with none. One of them always has a request open, so no reply counts against the other.
Counting only what peers without an open request have sent, and ignoring the other open requests, changed nothing. The laggards probably take so much of the window that others never fill half of it. A fix would have to ask further peers without any such sign.

**Cost.** A node that crawls because of its own link or disk also turns to validators drawn by lot, which may be far away. Not measured.
