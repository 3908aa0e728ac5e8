# A paused archive was outvoted by nodes that said "expired"

- **Bug:** 105
- **State:** partly fixed
- **Found by:** a tester of the clients and connectors, in an attack on the fix of bug 52
- **Tests:** `TestAPausedArchiveThatHasServedIsWaitedFor`, `TestAPausedArchiveIsWaitedForFromTheFirstRead`
- **Known issue:** A client that has read nothing old yet says "expired" for a blob past its window while its archive is paused or restarts, if most of its other nodes are no archives. List only archives for such reads.

**How it showed.** With an archive and two other nodes, `barge get` of a blob past its window exited with 4 while the archive restarted. Since the fix of bug 52 it did so while the archive was paused, too. A `Follow` through old blocks would end.

**Cause.** A majority's refusal stood over a node that had merely failed. That is right for 404, which is about the chain, but 410 is each node's own.

**Fix.** The client remembers each node that has given it something past its window, and "expired" waits until those have refused too.

That leaves a client's first read. It cannot tell a frozen archive from any other frozen node, and that may cost a read only 3 s. What is left to try is to let the caller say which nodes are archives.

**Cost.** While such a node is down, a read of what has expired everywhere waits until its context ends.
