# A peer that had been hung up passed for one that was just heard

- **Bug:** 148
- **State:** fixed
- **Found by:** an independent check of the promises, on seed 22
- **Tests:** `TestAPeerWhoseSessionHasEndedHasNotJustBeenHeard`

**How it showed.** A follower that was cut off answered its waiting posts with 503 after 4.65 s, where 4 are promised. Its 2.5 s had begun anew at the moment when it hung up its silent links.

**Cause.** `Network.Silence` gave zero for a key with no session, and the replica learns of a session's end a moment later. Since the fix of bug 50 a peer's word outlasts its session, so one look in that moment was enough. This is from the record's times and the code: the race itself was not reproduced.

**Fix.** A peer without a session counts as long silent, and a read that fails without a byte does not end a silence.

**Cost.** None.
