# Removed validators that were switched off stalled the next reboot

- **Bug:** 12451
- **State:** fixed
- **Found by:** a model that tried suspected forks on the real programs, as a lead
- **Tests:** `TestARebootDoesNotWaitForRemovedValidators`

**How it showed.** A charter replaced four validators, which were switched off a few seconds later, as the manual allows. After a power cut within the next day, the chain waited for them until `barge resume`.

**Cause.** For those seconds they were followers, and were remembered. They then outnumbered the real ones.

**Fix.** A removed validator is remembered only if it still follows an hour after its charter was announced.

**Cost.** In that hour no reboot waits for one that is kept as a follower. It still shows its blocks if it is there, and can be [the witness](../restore-notes.md). One that is switched off later is like any follower that is retired without a revocation.
