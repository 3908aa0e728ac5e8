# Requests for totals take gigabytes

- **Bug:** 3019
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestWaitingRequestsForTotalsHoldNoMoreMemoryThanOthers`

**How it shows.** Sixty large blocks have blobs under 56,000 names. Strangers ask for `/v1/blocks?totals=true` on 2,500 connections, and the node passes 2 GiB. Without totals it stays at 275 MiB.

**Cause.** Each request keeps a map of all names. Between blocks it gives back its room for an answer, and waits. So only the number of connections bounds those maps.

**Suggested fix, untried.** Keep the room across turns, and bound each map.
