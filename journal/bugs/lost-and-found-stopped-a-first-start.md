# A folder lost+found stopped a first start

- **Bug:** 512
- **State:** fixed
- **Found by:** a test of operating the chain
- **Tests:** `TestANodeRunsWithAFreshVolumeOnAnyOfItsFolders`, `TestPostsAreRefusedBeforeTheDisksFill`

**How it showed.** With a fresh ext4 volume at `data/store/blobs`, a new node exited and blamed its genesis file and its release.

**Cause.** Any entry in that folder made it a store with blobs, which had lost its label.

**Fix.** Only numbered files count, as the store's are in every format. The test puts such entries in the home and in every folder of the store.

**Cost.** None.

**Checked.** A model-written second reading found nothing. The test fails without the fix.
