# barge rewind failed at an archive that had skipped the block

- **Bug:** 333
- **State:** fixed
- **Found by:** a tester of the store
- **Tests:** `TestARewindToASkippedBlockGoesToTheLastThatIsHeld`

**How it showed.** An archive had jumped over the block to which all other nodes were restored. The runbook's `barge rewind --to N --expired` copied all later blobs and then failed, and nothing named a height that would work.

**Cause.** The command checked only that the height lay between the first block and the tip. A tip needs its blobs and its certificate.

**Fix.** Before it copies anything, the command looks for the last block up to that height that is held, and goes there. If that block lacks its certificate, it names the last one that has one and changes nothing, since going there gives up blocks that the operator meant to keep.

**Cost.** None.
