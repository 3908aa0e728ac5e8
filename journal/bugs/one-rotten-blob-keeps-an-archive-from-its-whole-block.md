# One rotten blob keeps an archive from its whole block

- **Bug:** 2408
- **State:** open
- **Found by:** a model that tested the store
- **Tests:** `TestAnArchiveCopiesTheSoundBlobsOfABlockWithARottenOne`

**How it shows.** One of the 500 blobs of an expired block is damaged at the only archive. A second archive fills in from it. The first serves the other 499, and the second answers 503 for all of them. They are lost once the first one's disk goes.

**Cause.** `Store.Shelve` takes only whole blocks, so the sound blobs arrive and are thrown away.

**Suggested fix, untried.** Shelve the sound blobs of an older block, and record the block as damaged.
