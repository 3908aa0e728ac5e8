# The operator who had signed an order could not resume under it

- **Bug:** 7660
- **State:** fixed
- **Found by:** a model that followed up a tester's lead
- **Tests:** `TestTheOperatorWhoHasSignedAnOrderCanResumeUnderIt`

**How it showed.** An order kept a block at which a change of the operator was pending, so the new key had to sign it. The era then waited for lost newcomers, and nodes refused `barge resume` with that key. The old key may be lost, which is a reason for such a change.

**Cause.** An order is checked by the newest charter, and the word to resume by the one in force.

**Fix.** While that change is pending, nodes also take the word of the order's operator.

**The lead itself was no bug.** `barge order` had refused both keys. In our rerun the kept block was the one before the announcement, so the order undid the change, and must be unsigned. Two blocks later the new key signs.

**Cost.** A validator of 1.0.0 bans for a few seconds a peer that passes such a word on.
