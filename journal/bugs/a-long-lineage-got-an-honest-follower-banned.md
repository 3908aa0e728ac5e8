# A long lineage got an honest follower banned

- **Bug:** 56
- **State:** fixed
- **Found by:** an independent review of the peer network
- **Tests:** `TestALineageThatIsTooLongIsNeverPassedOn`

**How it showed.** A liar sent a heartbeat with 16 keys, the most that decodes, and then agreed to feed. The follower added its own key, and all its validators banned it for a malformed frame.

**Cause.** The length was checked only in a heartbeat of the node that was already the upstream.

**Fix.** A lineage with no room for our own key counts as none, from whomever it comes, so it is never stored.

**Cost.** None.
