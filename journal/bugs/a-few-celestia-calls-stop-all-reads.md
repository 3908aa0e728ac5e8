# A few Celestia calls stop all reads

- **Bug:** 3004
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestAStrangersSearchesOfALargeBlockLeaveOthersTheirReads`

**How it showed.** A block has 8,000 blobs. A stranger sends one `blob.GetAll` for each core, with 90 namespaces. Every other read gets 429 for over 30 s, also with a token.

**Cause.** `Read` keeps its turn for a frame's first blob, and only a write ends a turn. If nothing matches, all frames times all namespaces are one turn.

**Fix.** A read of many frames takes a new turn once its turn has lasted 5 ms, and stops there if its caller has gone. A turn for every blob would have charged a block of 8,000 small blobs eight seconds of the default allowance. `blob.GetAll` notes in its first pass which frames have which namespaces, and reads no other again.
