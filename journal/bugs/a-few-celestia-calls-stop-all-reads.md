# A few Celestia calls stop all reads

- **Bug:** 3004
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestAStrangersSearchesOfALargeBlockLeaveOthersTheirReads`

**How it shows.** A block has 8,000 blobs. A stranger sends one `blob.GetAll` for each core, with 90 namespaces. Every other read gets 429 for over 30 s, also with a token.

**Cause.** `Read` keeps its turn for a frame's first blob, and only a write ends a turn. If nothing matches, all frames times all namespaces are one turn.

**Suggested fix, untried.** Take a new turn for every blob, stop when the caller leaves, and read each frame's labels once.
