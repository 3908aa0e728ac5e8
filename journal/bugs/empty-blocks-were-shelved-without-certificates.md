# Empty blocks that nobody held were shelved without certificates

- **Bug:** 1009
- **State:** fixed
- **Found by:** the black box
- **Tests:** `TestAPeerThatRebuildsItsIndexGetsNoGapFilledWithoutACertificate`

**How it showed.** All keepers came to hold the skipped, empty blocks 1 and 2 as damaged. Nobody could repair them, so reads got 503 and `barge verify` failed on sound disks.

**Cause,** found by reading. A node that rebuilds its index does not know what it has pruned, and answers with the header of any block as if that were damaged. An empty block needs nothing more to be shelved, and the keepers then got it from each other.

**Fix.** Such a node says that it withholds, and its reply fills no gap. A Byzantine peer can still have a keeper take an empty block that it has skipped for damaged, which turns that block's 410 into a 503.
