# A power cut in a recovery lost the lock, and the chain forked

- **Bug:** 149
- **State:** fixed
- **Found by:** a tester who attacked the fixes of recovery
- **Tests:** `TestAPowerCutInARecoveryLosesNoLock`

**How it showed.** A wiped validator was recovered, and an honest peer showed it the polka of a block that a liar had committed. The power failed after the recovery's first write. The validator came back free to vote and with no lock, and a second block was committed.

**Cause.** The fix of [bug 112](a-recovery-ignored-a-polka.md) took its lock in a second write, after the one that lowers the floor.

**Fix.** The floor, the adopted statements and the lock are one frame of the log. The only other second write of a recovery makes a lock bare, and a crash before it leaves the lock in place.
If the holder of the polka falls silent after the restart, the lock is still released: that is [bug 2](liars-used-up-a-recoverys-wait.md).

**Cost.** None.
