# The procedure for a fork ended an archive for good

- **Bug:** 96
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestARewoundArchiveKeepsItsHistoryAndTakesTheOtherBranch`

**How it showed.** An archive had five blocks of the abandoned branch. With its store moved away, as the runbook said, it stayed at height 0, and with its old store it exited. No node served its history again.

**Cause.** Nothing could cut a store back to a block that both branches share.

**Fix.** `barge rewind` does that on a stopped node whose tip is at or below `fork.settled_through`. It saves the abandoned blobs as files, removes the later entries and copies of headers, and moves the tip in one batch. The runbook has it for nodes that keep more than the window. With that step in place of the move, the tester's case passes.

**Cost.** One more command. The abandoned blobs also stay in their segments.
