# A repeat of a large record got another expiry

- **Bug:** 13306
- **State:** fixed
- **Found by:** a model that tested the clients and connectors, with real processes
- **Tests:** `TestARecordWhosePiecesAreFarBeforeItHasOneExpiryEverywhere`

**How it showed.** A record's pieces were over 256 blocks before its manifest, as behind a gap on a busy chain. Its receipt from a proxy or the Go client then had a date an hour before the node's.

**Cause.** A reader without an index looks for the pieces in the blocks before the manifest, and after 256 takes the earliest date that they could have.

**Fix.** After 32 blocks it asks a node where a piece is, and looks in that block. With no node to ask, or a liar, the date is still the earliest possible one. It is never late.

**Cost.** A lookup for each block that has such pieces. With the nodes gone, that receipt takes a second longer.
