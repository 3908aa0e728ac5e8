# A change to the registry that waited through an order was silent until the new branch was as long

- **Bug:** 419
- **State:** fixed
- **Found by:** a tester of the promises, with real processes
- **Tests:** `TestAChangeThatWaitsThroughAnOrderDoesNotWaitForTheBranchToGrow`

**How it showed.** `barge namespace set` was waiting when 62 blocks were given up. It ended 65 s after the chain moved again, with the right exit code.

**Cause.** It read the blocks from a height on, so nothing noticed that the block before that height had been given up. Bugs 412 and 414 were the same for streams.

**Fix.** It reads on from that block, and from the latest if that one has been given up.

**Cost.** None.
