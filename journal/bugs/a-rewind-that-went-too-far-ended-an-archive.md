# A rewind that went too far ended an archive

- **Bug:** 124
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestCommandLine`

**How it showed.** `barge rewind --to 10`, for 251, said that it had succeeded. No other node had block 11 any more, so the archive stood at 10.

**Cause.** The command checked only that the node held the block.

**Fix.** It refuses if the next block has left the chain's window as of the node's own tip, unless it is given `--expired`. A stopped node cannot know how far the chosen branch has gone since; the runbook says so. The script is `test/testdata/rewind.txt`.

**Cost.** A new flag.
