# A start that synced before the restore let validators recover

- **Bug:** 13355
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestHomesThatAreRebuiltByHandDoNotGoOnBesideAWitnessThatHasMissedBlocks`

**How it showed.** Three new machines started once before `barge restore`, and fetched a laggard's blocks. The command left their stores, and wrote no note of its own. The statuses asked for `barge recover`, which replaced a block that had a receipt.

**Cause.** Such a home counts as rebuilt by hand, so this is [bug 12450](a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md).

**Fix.** That bug's second one. The rule no longer depends on who has written the note.
