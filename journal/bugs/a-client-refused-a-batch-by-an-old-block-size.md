# A client refused a batch by an earlier `block_bytes`

- **Bug:** 763
- **State:** fixed
- **Found by:** a review of the charters against their design
- **Tests:** `TestAClientThatIsACharterBehindPostsWhatOnlyMoreBytesAllow`

**How it showed.** A charter raised `block_bytes` and left `max_blobs`. A client with a key, which had not read a block since, refused a batch that now fitted, with `ErrInvalid` and without asking any node.

**Cause.** It asked for later charters only if a batch had too many blobs.

**Fix.** It also asks if the batch has too many bytes.

**Cost.** One request to each node before such a batch is refused.
