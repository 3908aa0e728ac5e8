# A peer that was only just prompt held sync back

- **Bug:** 144
- **State:** fixed
- **Found by:** a tester who attacked the fixes of catching up
- **Tests:** `TestAPeerThatIsOnlyJustPromptCannotKeepANodeBehind`, `TestAPeerThatIsOnlyJustPromptCostsANodeOnlySeconds`

**How it showed.** One follower sent true replies 0.8 s late. A validator that was 160 MiB behind took 11.9 s and not 2.2 s. In a test with very large blocks, the node lost ground.

**Cause.** Only slow replies count against a peer. The cheapest peer is asked for the lowest heights, so the window moved once for each of its replies.

**Fix.** A node that has risen in 10 s, but at less than four times the chain's pace, becomes wary, and the peer that it waits for must prove itself anew.
That mends the case in which it lost ground. For the case of 11.9 s, which is faster than that pace, a reply counts against its peer if it is 300 ms old, others have filled half the window, and nothing else is awaited from them.
A first attempt, which doubted every peer, broke the catching up of a region among liars.

**Cost.** A node that crawls because of its own link or disk also turns to validators drawn by lot, which may be far away. Not measured.
