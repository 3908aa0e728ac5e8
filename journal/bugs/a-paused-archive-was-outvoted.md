# A paused archive was outvoted by nodes that said "expired"

- **Bug:** 105
- **State:** fixed
- **Found by:** a tester of the clients and connectors, in an attack on the fix of bug 52
- **Tests:** `TestAPausedArchiveIsWaitedFor`, `TestAPausedArchiveThatNobodyHasNamedIsNotOutvoted`, `TestANodeThatHasSaidThatItKeepsMoreIsWaitedForHoweverItFails`, `TestANodeThatIsCutOffHoldsUpNoExpiredRead`, `TestANodeThatHasBecomeAnArchiveUnseenIsNotOutvoted`

**How it showed.** With an archive and two other nodes, `barge get` of a blob past its window exited with 4 while the archive restarted. Since the fix of bug 52 it did so while the archive was paused, too. A `Follow` through old blocks would end.

**Cause.** A majority's refusal stood over a node that had merely failed. That is right for 404, which is about the chain, but 410 is each node's own.

**Fix.** "Expired" waits for every node that may be an archive. Any may be, unless it says otherwise itself during the call: each answer of a node has the header `Barge-Keeps`, also a 503 and its status.

A first fix guessed archives from what they had served, and caused [bug 117](ordinary-nodes-were-taken-for-archives.md). A second waited only for those that the caller names, in `Config.Archives` or with `--archive`. That setting remains, for an address with several nodes behind it. A third remembered each node's last word, and an attack on it restarted the node as an archive.

**Cost.** One more header and one more setting. A read of what has expired everywhere waits until its context ends while an archive is down, while a liar that claims to be one does not answer, or while any other node is frozen or down. The last is [bug 161](a-silent-node-holds-up-expired.md).

A named archive counts among the nodes, so one that is down delays "not found" too: by a second or two if it is frozen, and until the context ends if the others are then not more than half, as with one node and one archive.
