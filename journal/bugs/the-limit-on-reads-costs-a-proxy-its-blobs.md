# A node's limit on reads costs a busy proxy its blobs

- **Bug:** 3221
- **State:** open
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestAnArchiveKeepsUpWithMoreBlobsThanItsNodeAllowsReads`

**How it shows.** With 3,000 blobs a second and one node at the default `api.reads_per_second` of 1,000, about 77,000 of 90,000 blobs expired unarchived. With the default window, such a load must last for weeks. The proxy now reports that it is behind, but still loses them.

**Cause.** The archive makes one read for each blob.

**Suggested fix, untried.** Read a block's blobs of one namespace in one request.
