# A long lineage got an honest follower banned

- **Bug:** 56
- **State:** fixed
- **Found by:** an independent review of the peer network
- **Tests:** `TestALineageThatIsTooLongIsNeverPassedOn`

**How it showed.** A liar sent a heartbeat with 16 keys, the most that decodes, and then agreed to feed. The follower added its own key, and all its validators banned it for a malformed frame.

**Cause.** The length was checked only in a heartbeat of the node that was already the upstream.

**Fix.** A lineage with no room for our own key counted as none, from whomever it came. Since [bug 268](a-follower-ten-hops-away-takes-no-post.md) a follower shortens its own lineage instead, in the one place that makes it.

**Cost.** None.
