# A keeper that had lost its index and catalog took 400 MiB for staged blobs

- **Bug:** 406
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 401
- **Tests:** `TestWhatAStallHasStagedDoesNotKeepARebuildFromStarting`

**How it showed.** With `max_blobs` 255, a node with `storage.keep` had the only copy of 400 MiB, and lost its index and its catalog files. It started, and said 410 for blobs that it had served. Before, it had refused to start and asked for those files.

**Cause.** [The fix of bug 401](a-stall-with-large-blocks-barred-a-rebuild.md) raised the limit on what passes for staged blobs at every node, on the ground that committed ones are fetched again. A keeper's may be nowhere else.

**Fix.** Archives and nodes with `storage.keep` have the old limit.

**Cost.** A validator that is one of those, on a chain with `max_blobs` over 38, may refuse to start if it loses its index after a long stall. It names the segments to move away.
