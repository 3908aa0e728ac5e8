# The help had a draft used as an order, which waited for nobody

- **Bug:** 12746
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10901](an-order-from-old-backups-ran-beside-the-later-validators.md)
- **Tests:** `TestADraftSaysThatItMustBeFinished`

**How it showed.** The help of `barge order` said to copy a draft to every node if the key is lost. From restored homes, that era ran beside the later validators.

**Cause.** Only the second step reads the operator's notes and checkpoint. The manual had that step without the key too, and the help left it out.

**Fix.** The help has the step, and each draft says that it needs it.

**What is left.** A node still takes a draft for an unsigned order, since those of earlier releases are nothing else. No printed step gives it one.
