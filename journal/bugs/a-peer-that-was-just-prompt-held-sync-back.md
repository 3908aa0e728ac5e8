# A peer that was only just prompt held sync back

- **Bug:** 144
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of catching up
- **Tests:** `TestAPeerThatIsOnlyJustPromptCannotKeepANodeBehind`, `TestAPeerThatIsOnlyJustPromptCostsANodeOnlySeconds`
- **Known issue:** A near peer that sends true sync replies just under a second late slows a node that catches up to about 12 MiB a second. The node turns to others only if that is less than four times the chain's pace.

**How it showed.** One follower sent true replies 0.8 s late. A validator that was 160 MiB behind took 11.9 s and not 2.2 s. In a test with very large blocks, the node lost ground.

**Cause.** Only slow replies count against a peer. The cheapest peer is asked for the lowest heights, so the window moved once for each of its replies.

**Fix.** A node that has risen in 10 s, but at less than four times the chain's pace, becomes wary, and the peer that it waits for must prove itself anew.
That mends the case in which it lost ground. The case of 11.9 s is faster than that pace, and stays as it was. The second test shows it, and is expected to fail.
A first attempt, which doubted every peer, broke the catching up of a region among liars. To charge a peer for the time in which a full window waits for it alone has not been tried.

**Cost.** A node that crawls because of its own link or disk also turns to validators drawn by lot, which may be far away. Not measured.
