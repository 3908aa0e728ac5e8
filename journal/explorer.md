# The explorer

**The problem.** Every node, validators too, serves a live page to anyone. It must not become a second, less careful
API, and it is wanted most when things are broken. Only the chosen design was built, so nothing here is a measured comparison.

**It is an ordinary client.** It reads `/v1/status` and `/metrics` once a second, and `/v1/events`. An endpoint of its own
would have given charts a past, but it would be more state in the node and more to attack. The price: the chart of waits starts
empty and shows only posts that entered at this node, and a block is found by its hash only among the last 60.

**Liveness comes from `heard`, not from certificates.** A certificate stops at a quorum, so it may leave out a third of a
healthy network. The page shows both, and calls a validator silent only when three blocks in a row have not heard it, as the order of proposers does.
A row for each validator reads well at 4. At 120 each gets a tile, and its record is one CSS gradient instead of an element for each block.

**When in doubt it says so.** Rates become a dash unless the node is live. Old blocks turn grey. Charts end at the present, not
at the last block, so a stall is a growing blank. A frozen node closes no connection, so only a timeout on the status finds it.
The page says "not found" or "expired" only when the node did.

**It does not follow a node that is catching up,** which would send it thousands of blocks a second, and a hidden tab lets go of
its stream, because a browser has six connections to a node.

**It finds payloads as any client would.** A block does not say which blobs are pieces. A manifest's size follows from its namespace and its number of pieces, so the page reads only blobs of such a size,
sixteen at most for a namespace on a page, and asks the node whether each is a true manifest. An index from pieces to manifests would be exact, but it would cost every node disk for the sake of a label.
The price: a piece has no name until its manifest is committed, or if that is over a thousand blobs or sixteen manifests further on.

**No framework and no build step,** so `go build` is the whole build. Blobs are anybody's bytes: the policy
requires Trusted Types and defines none, so a browser that knows them refuses to turn any string into markup.
