# Verify passes a destroyed draft of headers

- **Bug:** 2409
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestVerifyFindsADestroyedDraftOfHeaders`, `TestADraftOnABadSectorStopsNoRebuild`

**How it shows.** After a fast-forward or a rebuild, `headers/N.draft` is damaged. `barge verify` says that all headers are sound. No start repairs the file, so a later rebuild of the index needs a peer for those headers.

**Cause.** `checkHeaders` reads only the finished files, and the scrub does the same.

**Fix.** `Verify` and the scrub check that each header after the last whole file has a copy in the draft or the catalog. If one has none, the scrub writes the draft again from the index. That also covers a draft that is missing.
An unreadable draft used to stop a rebuild. [A bad sector now reads as zeros](a-bad-sector-under-a-blob-keeps-a-node-down.md), so the rebuild takes those headers from the catalog or a peer.

**Cost.** Up to 1,024 headers are read in each pass of the scrub.

**Limits.** The whole files that a jump passes are still written after it, eight a second. A rebuild in that time needs a peer.
