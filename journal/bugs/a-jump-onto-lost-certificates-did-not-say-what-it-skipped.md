# After a jump onto lost certificates, a rebuild made damaged blocks of skipped ones

- **Bug:** 405
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 400](leftover-bytes-made-skipped-blocks-damaged.md)
- **Tests:** `TestLeftoverBytesMakeNoSkippedBlockDamagedInARebuild`

**How it showed.** In a test of the store, an archive had staged blobs and jumped onto blocks whose certificates came later. After it had lost its index, the skipped blocks with those blobs counted as damaged.

**Cause.** Only the layout of the first certified block said what was skipped. Once a block below it had its certificate, a rebuild read that one's layout instead.

**Fix.** The layouts of those blocks say it too.

**Cost.** A few bytes in each such layout.
