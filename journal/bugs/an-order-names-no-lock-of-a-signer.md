# An order names no block that only a remote signer has locked

- **Bug:** 12745
- **State:** open
- **Found by:** a model that tested the fix of [bug 10301](resume-refused-the-last-receipt-after-a-power-cut.md)
- **Tests:** `TestAnOrderNamesTheBlockThatASignerHasLocked`

**How it shows.** `barge order` gives up a locked block without naming it, if the drafts' validators have remote signers. It still says that it gives up all blocks above the kept one.

**Cause.** It reads the locks from the signing record in the draft's home, and a signer has that on another machine.

**What would fix it.** A draft of a signer's home, or a node that keeps the hash of its lock.
