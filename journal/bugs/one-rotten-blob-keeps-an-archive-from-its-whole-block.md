# One rotten blob keeps an archive from its whole block

- **Bug:** 2408
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestAnArchiveCopiesTheSoundBlobsOfABlockWithARottenOne`, `TestAnOlderBlockIsHeldWithThoseOfItsBlobsThatHaveCome`

**How it shows.** One of the 500 blobs of an expired block is damaged at the only archive. A second archive fills in from it. The first serves the other 499, and the second answers 503 for all of them. They are lost once the first one's disk goes.

**Cause.** `Store.Shelve` takes only whole blocks, so the sound blobs arrive and are thrown away.

**Fix.** `Store.Shelve` takes an older block with any one of its blobs, and records it as damaged. The other blobs and the certificate then come as repairs, from any peer. A block above the tip must still be whole, since it is about to be committed.

**Cost.** The missing blob gets 503, never 410, and counts under `repair` for as long as nobody has it. A faulty peer can bring that about for a block that nobody else has, by sending only part of it.
