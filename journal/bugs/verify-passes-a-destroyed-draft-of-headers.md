# Verify passes a destroyed draft of headers

- **Bug:** 2409
- **State:** open
- **Found by:** a model that tested the store
- **Tests:** `TestVerifyFindsADestroyedDraftOfHeaders`

**How it shows.** After a fast-forward or a rebuild, `headers/N.draft` is damaged. `barge verify` says that all headers are sound. No start repairs the file, so a later rebuild of the index needs a peer for those headers.

**Cause.** `checkHeaders` reads only the finished files, and the scrub does the same.

**Suggested fix, untried.** Compare the draft with the index, both in `Verify` and in the scrub.
