# A deep rollback held a proxy's posts up

- **Bug:** 7148
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestPostsGoOnWhileTheArchiveSeeksTheEndOfADeepRollback`

**How it showed.** After an order, a proxy answered no post until it had read back the headers of every given-up block.

**Cause.** It sought the last kept block while it held the lock of the progress, which a post needs to check the store.

**Fix.** It seeks that block first, and takes the lock afterwards. All heights are checked again anyway.

**Cost.** Two workers may make the same search.
