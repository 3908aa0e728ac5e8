# The explorer

**The problem.** Every node, validators too, serves a live page to anyone. It must not become a second, less careful
API, and it is wanted most when things are broken. The first design is described first. [At Harbor's size](#at-harbors-size) says what has replaced parts of it.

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

## At Harbor's size

2027-01-08

**The problem.** The page took every block whole from `/v1/events`, drew an element for each blob, and read all of `/metrics` each second. A block of 4,096 blobs is 531 kB of JSON, and `/metrics` grows with the registry.

| Option | A block of 4,096 blobs among 120 validators | |
|---|---|---|
| The whole block | 531 kB | What it did |
| `blobs=none` | 12 kB, mostly signatures | It says nothing of namespaces or bytes |
| A summary, from `GET /v1/blocks` | 0.9 kB | Chosen. Sixty of them took the node 116 ms |

So the explorer is still an ordinary client, but the API has three more routes: summaries of a range, a page of a block's receipts, and a namespace's last receipts. They keep no state, and each block or stretch takes a turn like any read.
The stream is gone. One poll a second fetches the new summaries, so the page draws once a second however fast the chain is. It asks `/metrics` for four names.

Harbor's signed traffic on one validator, with a block every 300 ms, on two busy cores: `barge bench --traffic harbor --signed --validators 1 --followers 0 --pace steady --block-interval 300ms --scanners 0 --seed 1`.
Headless Chromium had the front page open for 10 s after its first 3 s. The two versions ran in turn. The summaries and the narrower `/metrics` were not measured apart.

| | `0afe5bef` | With summaries |
|---|---|---|
| Read in the first 3 s, kB | 1,232, 1,153, 1,146 | 121, 147, 119 |
| Then, kB a second | 336, 331, 308 | 11, 9, 13 |
| The tab's main thread, ms of CPU a second | 169, 178, 168 | 27, 28, 28 |
| Elements | 2,719, 2,651, 2,706 | 593, 592, 597 |

On a stalled node of 120 validators, with 60 blocks of 4,096 blobs, one run took 9 kB and 46 ms a second. No live network of 120 was watched.

**A wrong guess.** A namespace's page first kept its search backwards through the forward list. That list never splits a block, so a namespace that fills one cost 1,070 kB for 25 rows. The search is now the node's.

**What it still costs.** The page of a single blob reads the forward list once, to find a manifest that names it. Lists do so only for their three largest namespaces, and only for one with a full blob's worth of bytes among the rows, so a short last piece may go unnamed.
Rates are over the last 60 blocks. One validator on loopback makes those in half a second, and the figure then jumps about.

**Types and lint.** The modules have JSDoc types, which `tsc` checks in strict mode, and Biome lints them with the CSS and the HTML. Neither is part of the build. Biome's rule against descending specificity is off: the sheets are ordered by component.
