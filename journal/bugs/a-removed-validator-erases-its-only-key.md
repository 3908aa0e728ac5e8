# A removed validator erases its only key

- **Bug:** 3214
- **State:** open
- **Found by:** a model that followed up leads
- **Tests:** `TestARemovedValidatorStillStartsAWindowLater`

**How it shows.** A validator that has never rotated is removed, and goes on as a follower. A window later it erases `node.key`, and its next start fails. It warns of this beforehand.

**Cause.** Its first key is both its voting key, which must be erased, and its network key.

**Suggested fix, untried.** Give it a network key of its own, at the launch or when it leaves. Merely keeping the key would undo what `TestALeaversOnlyKeyIsErasedAWindowLater` protects.
