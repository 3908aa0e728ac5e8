# Waiting manifests keep a complete payload out

- **Bug:** 2303
- **State:** open
- **Found by:** a model that tested rows and shares
- **Tests:** `TestManifestsThatLackTheirPiecesKeepNoCompleteOneBack`

**How it shows.** Six other accounts each have a manifest waiting for its pieces. A rollup's piece is saved at once, but its manifest waits 16 s beside a flood, or gets 504 if those pieces never come. With five it is saved at once.

**Cause.** A pool passes on only `MostManifests` of them, the oldest of each account. It looks neither at shares nor at whether the pieces are there.

**Suggested fix, untried.** Rank first those whose pieces are committed or among the foremost posts, and order them by share.
