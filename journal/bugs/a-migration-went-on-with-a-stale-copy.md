# An interrupted migration went on with a stale copy of the index

- **Bug:** 4300
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAnInterruptedMigrationCopiesTheIndexAgain`

**How it showed.** A migration from format 4 was killed, the old release ran again, and the node was upgraded later. It started at height 0, and lost an archive's only copies.

**Cause.** The label said that the copy was ready, but the old release ignores labels. Its current index was deleted for that copy.

**Fix.** The index is copied again for as long as the old one is in its place. The swap is two renames. An earlier copy is used only if the old index is gone, and no catalog shows a later commit.

**What is left.** The old release must not be started after a kill between the two renames, or while [a volume](the-migration-destroyed-a-mounted-index.md) is being refilled. It would find neither index nor catalog. This release goes on from there.

**Cost.** One more copy of the index after such a kill.
