# An order that undid a charter took frames out of a proxy's archive

- **Bug:** 2606
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestBlocksOfAVoidCharterStayReadable`

**How it showed.** Ten archived frames of given-up blocks got 503 for good, and the header files no longer listed them.

**Cause.** Their headers named the void charter, so their certificates failed. The next rewrite of each file left them out. A later charter also overwrote the void one's link.

**Fix.** A stored commit of an earlier era is checked by the charters of its own branch. It counts as overruled, so retired keys gain nothing by that. A link is copied to `charters/given-up/` before another takes its number.

**Cost.** At each start, one listing, one get for the order, and two for each charter. Headers that an earlier release has dropped do not come back.
