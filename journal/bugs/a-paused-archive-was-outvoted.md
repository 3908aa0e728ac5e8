# A paused archive was outvoted by nodes that said "expired"

- **Bug:** 105
- **State:** partly fixed
- **Found by:** a tester of the clients and connectors, in an attack on the fix of bug 52
- **Tests:** `TestAPausedArchiveIsWaitedFor`, `TestAPausedArchiveThatNobodyHasNamedIsWaitedFor`
- **Known issue:** The client says "expired" for a blob past its window while an archive among its nodes is paused or restarts, unless `Config.Archives` or `--archive` names that node.

**How it showed.** With an archive and two other nodes, `barge get` of a blob past its window exited with 4 while the archive restarted. Since the fix of bug 52 it did so while the archive was paused, too. A `Follow` through old blocks would end.

**Cause.** A majority's refusal stood over a node that had merely failed. That is right for 404, which is about the chain, but 410 is each node's own.

**Fix.** The caller names its archives, in `Config.Archives` or with `--archive`, and "expired" waits until those have refused too. A first fix guessed them from what they had served, and caused [bug 117](ordinary-nodes-were-taken-for-archives.md).

That leaves an archive which nobody has named. The client cannot tell it, when it is frozen, from any other frozen node, and that may cost a read only 3 s.

**Cost.** One more setting. While a named archive is down, a read of what has expired everywhere waits until its context ends.
