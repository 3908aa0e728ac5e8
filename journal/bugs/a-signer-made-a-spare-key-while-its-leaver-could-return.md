# A signer made a spare key while its leaver could still return

- **Bug:** 7820
- **State:** fixed
- **Found by:** a model that tested the fixes of the keys
- **Tests:** `TestALeaversSignerMakesNoKeyWhileItsReadinessCounts`

**How it showed.** A validator with a signer was removed, and returned just after its window. Its next `barge charter rotate` reported success, and it stopped voting, since its node lacked the new network key.

**Cause.** The signer made its key for following once the window had passed. But the old key outlasts that while its readiness counts, so the validator could return, and a rotation took the spare key for one that the node has.

**Fix.** The signer makes that key only when it erases the old one. One rule decides both.

**Cost.** None. A spare key that a signer has made before this fix must still be copied to its node.
