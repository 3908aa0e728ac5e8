# An archive called its first empty blocks expired

- **Bug:** 7822
- **State:** fixed
- **Found by:** a model that tested the fixes of the store
- **Tests:** `TestAnAdoptionTakesTheFirstEmptyBlocksThatHadBeenFetched`

**How it showed.** A follower became an archive, and fetched all old blocks from a twin that was then retired. After it had lost its index and catalog it served every blob, but a list from height 1 got 410.

**Cause.** The first fix of [bug 7740](an-adoption-damages-an-empty-block-that-was-never-held.md) left out all empty blocks below the first with a blob, although they may have been fetched.

**Fix.** The note in `blobs/expired` also has the lowest height that has been fetched, which is written before that block is held. An adoption leaves out only what lies below it. The note has a checksum now.

**Cost.** One more small write whenever a keeper fetches a block below all that it holds.
