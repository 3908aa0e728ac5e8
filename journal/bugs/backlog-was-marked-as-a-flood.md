# A rollup's backlog was marked as a flood, and lost its share

- **Bug:** 44
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block, and two checks of the promises
- **Tests:** `TestNoPostOfABacklogIsPassedOver`, `TestOnlyMoreUnsavedPostsThanAnyBacklogProveAFlood`, `TestRefusedPostsProveAFloodAndEachPeerGetsTheProofOnceForAClaim`, `TestNoFloodPassesOverABacklogThatIsRetried`

**How it showed.** After an outage up to 11 blocks passed a lawful rollup over, if its node had been frozen or restarted, if it moved to another node, or if a liar said that it flooded.

**Cause.** An entry node told a flood from a backlog by how fast posts reached it, which it knew only from its own memory. Other nodes believed its mark.

**Fix.** A namespace is a flood only if its writers have signed more uncommitted blobs than any backlog of five minutes holds (`posts/unsaved.go`). Other nodes fetch those signed posts and count for themselves (`posts/floods.go`). An attack on this found that [two outages](two-outages-made-a-rollup-a-flood.md) could prove too much, and [a date ahead](flood-dated-ahead-was-not-proved.md) too little.

A smaller flood cannot be stopped. Let A and B have equal shares, and nodes that are frozen for T seconds. In one world A posts its share of T evenly, and B posts as much in the last millisecond; in the other they swap. Every node receives the same bytes, so both worlds have the same chain, and in one of them the flood goes first. An independent check confirmed this proof, and the promise now says how far such a flood may draw ahead. Its two exceptions and the limit of a tenth of the retention are gone.

**Cost.** Protocol: three new messages, and `Post` and `Offer` have lost `excess`. While a flood lasts, each validator fetches and checks about six minutes of that share in signatures, and again as they age. A flood that is smaller than a backlog of five minutes is no longer held to its bucket.
