# Greedy followers kept an honest follower behind

- **Bug:** 143
- **State:** fixed
- **Found by:** a tester who attacked the fixes of catching up
- **Tests:** `TestACheapRequestDoesNotWaitForTheDearRepliesOfEveryGreedyPeer`

**How it showed.** With 30 or 90 followers that synced without end, a follower that was 15 s behind had not caught up after 70 s. Before the fix of bug 71 it took 8 s and 44 s.

**Cause.** That fix gave all followers together a fifth of a validator's time, but turns went by the number of replies. So a cheap request waited for five times the dearest read of every greedy key.

**Fix.** When that time is short, the key that has lately used the least of it goes first, and one reply is read at a time. The validators' fifth is divided in the same way. The two cases now take 0.6 s and 3 s, in one run each with real processes on two cores.

**Cost.** While a validator is short of time, a peer that has just begun to sync can hold up one that began earlier, for up to about 5 s. Not measured.
