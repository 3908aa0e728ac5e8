# Waiting manifests keep a complete payload out

- **Bug:** 2303
- **State:** fixed
- **Found by:** a model that tested rows and shares
- **Tests:** `TestManifestsThatLackTheirPiecesKeepNoCompleteOneBack`, `TestPostsThatNoBlockCanTakeHarmNoOthers`

**How it shows.** Six other accounts each have a manifest waiting for its pieces. A rollup's piece is saved at once, but its manifest waits 16 s beside a flood, or gets 504 if those pieces never come. With five it is saved at once.

**Cause.** A pool passes on only `MostManifests` of them, the oldest of each account. It looks neither at shares nor at whether the pieces are there.

**Fix.** A pool asks `CheckPieces` whether each manifest is ready: when it comes, when a block has the piece that it lacked, and every four intervals. Ready ones go first, in the order of any posts, so a share counts. Next come those whose missing piece is among the foremost posts, and then the rest.
Those that wait get only half of a turn's room for manifests at a proposer.

**Cost.** Gateways now look pieces up too. After twice a block's blobs and two payloads' pieces, an account's other manifests are left for the next block.
A waiting manifest still counts toward the 128 that one account may have in a pool, and the 2,048 beyond which the commons gets no more.
