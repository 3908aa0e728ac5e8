# A peer that was only just prompt held sync back

- **Bug:** 144
- **State:** fixed
- **Found by:** a tester who attacked the fixes of catching up
- **Tests:** `TestAPeerThatIsOnlyJustPromptCannotKeepANodeBehind`, `TestAPeerThatIsOnlyJustPromptCostsANodeOnlySeconds`, `TestTwoPeersThatAreOnlyJustPromptCostANodeOnlySeconds`, `TestManyPeersThatAreOnlyJustPromptCostANodeOnlySeconds`, `TestManyPeersThatTakeHalfAsLongCostANodeOnlySeconds`

**How it showed.** One follower sent true replies 0.8 s late. A validator that was 160 MiB behind took 11.9 s and not 2.2 s. In a test with very large blocks, the node lost ground.

**Cause.** Only slow replies count against a peer. The cheapest peer is asked for the lowest heights, so the window moved once for each of its replies.

**Fix.** A node that has risen in 10 s, but at less than four times the chain's pace, becomes wary, and the peer that it waits for must prove itself anew.
That mends the case in which it lost ground. For the case of 11.9 s, which is faster than that pace, a reply counts against its peer if it is 300 ms old, others have filled half the window, and nothing else is awaited from them.
A first attempt, which doubted every peer, broke the catching up of a region among liars.

With two such peers the test's node still needed 42 s, against 3 s with none. One of them always has a request open, so no reply counted against the other.
So a node that is far behind now also compares its peers. For 10 s after a full reply that took over 0.3 s, it asks only those whose last was four times as fast. If it knows none, it tries a validator drawn by lot, after 2 s and then ever more rarely.
That limit was 0.6 s at first, and a tester who attacked the fix found that peers at 590 ms still made it 26 s.

**Cost.** A node that crawls because of its own link or disk also turns to validators drawn by lot, which may be far away. And it prefers a far peer to a near one that is four times as slow. Neither was measured.
Peers that answer within 0.3 s can still hold a node to a window, 12 MiB, in that time.
