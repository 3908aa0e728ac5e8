# A client's slow clock let a liar pass off an old registry

- **Bug:** 242
- **State:** partly fixed
- **Found by:** an independent review of the fix of bug 162
- **Tests:** `TestASlowClockLetsNoLiarPassOffAnOldRegistry`, `TestASlowClockLetsNoLiarPassOffAnOldBlockAsTheLatest`
- **Known issue:** If a client's clock is behind the chain's, a lying node can pass off a receipt that is older by as much. If the other nodes take over half a second, it can do the same with the latest block.

**How it showed.** The client's clock was a minute slow, and its two honest nodes took a second to answer. The third replayed a registry that had been replaced 30 s before, and was believed.

**Cause.** One node's answer was enough if its block was dated after the call began, by the client's clock.

**Fix.** The registry always needs more than half of the nodes.

What is left is `Latest`, and the age of a receipt. Both are meant to work with one node of three. A node that replays the chain of a minute ago to a client that is a minute slow sends just what an honest one sent a minute ago to a client with a true clock, so no rule tells them apart.
To ask for more than half there too would stop posts, and streams that begin at the tip, whenever two nodes of three are down. The answers are true blocks, only older. The second test shows it, and is expected to fail.

**Cost.** The registry can be neither read nor changed unless more than half of the client's nodes are current. With fewer, name only those that are.
