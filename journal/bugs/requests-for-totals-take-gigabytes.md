# Requests for totals take gigabytes

- **Bug:** 3019
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestWaitingRequestsForTotalsHoldNoMoreMemoryThanOthers`

**How it showed.** Sixty large blocks have blobs under 56,000 names. Strangers ask for `/v1/blocks?totals=true` on 2,500 connections, and the node passes 2 GiB. Without totals it stays at 275 MiB.

**Cause.** Each request keeps a map of all names. Between blocks it gives back its room for an answer, and waits. So only the number of connections bounds those maps.

**Fix.** A request that waits for a further turn first claims the lists that it carries, from a fair pool of 32 MiB. That also covers the receipts of a list and the frames of a Celestia call. A page with totals ends once it has 16,000 names, since a trimmed map would give wrong totals.

**Cost.** About five requests at once can carry the list of a full block of 16,384 blobs. Whoever asks for more gets 429.
