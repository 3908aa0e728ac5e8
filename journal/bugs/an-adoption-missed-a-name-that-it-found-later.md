# An adoption missed a name that it found later

- **Bug:** 7823
- **State:** fixed
- **Found by:** a model that tested the fixes of the store
- **Tests:** `TestAnAdoptionPlacesABlockByANameThatItFindsAfterwards`

**How it showed.** After the loss of its index and catalog, an archive answered 503 for 33 of 62 blobs until it was restarted. It served the others, which were of the same unregistered namespace.

**Cause.** A block without a table needs its namespace's name from a block that is held. The adoption read the files first, and only then took the blocks on the shelves, which had the name.

**Fix.** If a block lacks only a name and others have been placed meanwhile, it reads the files again. Taking the shelves first would have missed a name in a later file.

**Cost.** In that case the files are read at least twice. A name that only a later post brings still needs a restart: see [bug 3205](an-archive-deleted-blobs-that-no-catalog-described.md).
