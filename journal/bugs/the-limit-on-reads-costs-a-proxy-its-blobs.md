# A node's limit on reads costs a busy proxy its blobs

- **Bug:** 3221
- **State:** fixed
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestAnArchiveKeepsUpWithMoreBlobsThanItsNodeAllowsReads`, `TestSeveralBlobsAreOneReadUpToTheSizeOfABlob`

**How it showed.** With 3,000 blobs a second and one node at the default `api.reads_per_second` of 1,000, about 77,000 of 90,000 blobs expired unarchived. With the default window, such a load must last for weeks.

**Cause.** The archive makes one read for each blob.

**Fix.** `GET /v1/blobs/of/block/{height}` gives up to 512 blobs with 128 KiB in all, as one read. So the limit bounds a proxy's bytes, at about 64 MB/s or more by default, and no longer the number of its blobs.

**Cost.** A new route. At a node of an earlier release the proxy still reads each blob alone.
