# A removed validator that was once a follower stalled a reboot

- **Bug:** 13357
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARemovedValidatorThatWasOnceAFollowerIsForgotten`

**How it showed.** A follower became a validator, was removed within a day, and was switched off. After a power cut the chain waited for it until `barge resume`.

**Cause.** The fix of [bug 12451](removed-validators-stalled-a-reboot.md) only kept new entries out, and this one was from before its term.

**Fix.** In the hour after its removal a validator's old entry is dropped too.
