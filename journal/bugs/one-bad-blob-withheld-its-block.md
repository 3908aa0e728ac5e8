# One damaged blob kept a peer from giving the rest of its block

- **Bug:** 81
- **State:** fixed
- **Found by:** an independent review of the core
- **Tests:** `TestAPeerWhoseBlockIsDamagedTooGivesTheBlobsThatItHas`

**How it showed.** Two archives each had one flipped bit in the same old block, in different blobs. Neither was mended, and when one's disk was replaced a blob was gone.

**Cause.** A peer served a block whole or not at all.

**Fix.** A peer that is asked for a repair, and cannot send the block, sends the blobs that it can read. The asker writes those that match its own header. That needs no certificate on either side.

**Cost.** New fields in `SyncRequest` and `SyncReply`. A blob that is damaged everywhere has its block's other blobs sent again with each try.
