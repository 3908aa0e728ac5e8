# A lagging follower withheld a blob that was on its disk

- **Bug:** 10603
- **State:** fixed
- **Found by:** a model that checked clients' records
- **Tests:** `TestALaggingFollowerServesItsOwnCopyOfABlobThatWasPostedAgain`

**How it showed.** The same bytes were committed again. A follower had that header and not its block, was cut off, and said 503 for the commitment.

**Cause.** A certified header was preferred to the store, although any copy will do.

**Fix.** The store's copy goes first if it can be read, and is unexpired at the last certified header.

**Cost.** In that case the blob is read twice.
