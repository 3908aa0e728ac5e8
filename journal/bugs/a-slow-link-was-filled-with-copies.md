# On a slow link, three nodes failed where one succeeded

- **Bug:** 89
- **State:** fixed
- **Found by:** a tester of the rollups' routes
- **Tests:** `TestASlowLinkIsNotFilledWithCopies`

**How it showed.** Over 1 Mbit/s a payload of 2 MiB was sent twice or more, and the command often timed out.

**Cause.** The client took the time of its own transfers for the node's delay, and repeated every request at other nodes over the same link.

**Fix.** It watches its bodies move. While any takes over half a second, it repeats only one request in 8 s. If that copy wins, the client moves and the others follow, so a node that drips is still left. The case now takes 22 s and 2.6 MiB.

**Cost.** Against a node that drips, requests that were under way together wait until the first has been answered elsewhere.
