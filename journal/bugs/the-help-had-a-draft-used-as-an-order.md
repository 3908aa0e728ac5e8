# The help had a draft used as an order, which waited for nobody

- **Bug:** 12746
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10901](an-order-from-old-backups-ran-beside-the-later-validators.md)
- **Tests:** `TestADraftSaysThatItMustBeFinished`, `TestAValidatorThatHasLostItsHomeTakesNoDraftForAnOrder`

**How it showed.** The help of `barge order` said to copy a draft to every node if the key is lost. From restored homes, that era ran beside the later validators.

**Cause.** Only the second step reads the operator's notes and checkpoint. The manual had that step without the key too, and the help left it out.

**Fix.** The help has the step, and each draft says that it needs it.

**Second fix.** A node still took a draft for an unsigned order. Now its file says that it is a draft. A validator refuses to start with one if its home has the note of a restore, or no signing record, unless its store has a block of that era. The others need no list: every quorum has an honest member that has itself seen the next charter, or any order that has had blocks.

**Not chosen.** To refuse every draft would break scripts that follow the help of `5fd37a32`, and that are safe while no home was lost.

**What no node can see.** A draft of an earlier release has no such mark, and a home from a snapshot no note. A node with a remote signer has no record of its own to miss, so only the note counts there.
