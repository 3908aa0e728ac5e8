# An order names no block that only a remote signer has locked

- **Bug:** 12745
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10301](resume-refused-the-last-receipt-after-a-power-cut.md)
- **Tests:** `TestAnOrderNamesTheBlockThatASignerHasLocked`, `TestANodeNotesTheLocksOfItsSigner`, `TestAValidatorVotesThroughItsSignerAndReadsWithoutIt`

**How it showed.** `barge order` gives up a locked block without naming it, if the drafts' validators have remote signers. It still says that it gives up all blocks above the kept one.

**Cause.** It reads the locks from the signing record in the draft's home, and a signer has that on another machine.

**Fix.** The node notes each lock that its signer confirms in `data/signer-locks.json`, and the command reads that too. The note is written beside the votes and is not synced, so no vote waits for it.

**Limit.** After a power cut the note can be an older one, until the node has reached its signer again. An operator needs that start anyway, to see what the chain waits for.

**Rejected.** A draft of the signer's home. It has no block, so copied as an order it would give up the whole chain.
