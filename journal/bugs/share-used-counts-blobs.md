# "Share used" counts blobs

- **Bug:** 3118
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestSmallBlobsUseAShareByTheirWeight`

**How it showed.** Blocks take 4,096 blobs or 64 MiB. A rollup posts blobs of 16 KiB, at half of its share. The metric and `barge namespace list` say over 300%.

**Cause.** The meter divides a count of blobs by a share of full blobs, though shares go by weight. It also refreshes the commons' share only for a new registry.

**Fix.** The meter sums the blobs' weights for each block, and refreshes the shares at a new charter too.
