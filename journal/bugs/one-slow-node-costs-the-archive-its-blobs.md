# One slow node of three costs a proxy's archive its blobs

- **Bug:** 2605
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnArchiveKeepsUpBesideOneSlowNode`

**How it showed.** The first node took 2.5 s for each blob, and the rollup posted 30 a second. Of 100 confirmed frames, 81 expired unarchived. With the default window the node must stay slow for about four weeks.

**Cause.** `Client.Get` stays with any node that answers within 3 s, and the archive makes 32 reads at once. Only `Follow` leaves a slow node.

**Fix.** A read that has waited half a second is also sent to a second node, and the client moves to the winner. Only one read a second is, and none that waits for the chain or on a full link. If the second node wins by far, the other waiting reads follow. A late answer no longer moves the client back.

**What failed.** Counting the first node as doubted ended the watch on its status, so a node that was cut off held up every refusal. Racing a read of a future block moved posts to a distant node.

**Cost.** One more read a second while reads are slow. A node that stays under half a second is kept.
