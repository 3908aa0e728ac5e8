# A removed validator erases its only key

- **Bug:** 3214
- **State:** open
- **Found by:** a model that followed up leads
- **Tests:** `TestARemovedValidatorStillStartsAWindowLater`

**How it shows.** A validator that has never rotated is removed, and goes on as a follower. A window later it erases `node.key`, and its next start fails. It warns of this beforehand.

**Cause.** Its first key is both its voting key, which must be erased, and its network key.

**Fixes that were weighed, and not built.** Peers admit a key only if a charter has listed it, or the operator has signed its ticket. A leaver can get neither by itself.

- Keeping the key undoes what `TestALeaversOnlyKeyIsErasedAWindowLater` protects.
- Letting the old key sign a ticket for a new one gives a removed validator, or the thief of its key, any number of identities. Bans, budgets and revocations all go by key.
- Rotating by itself when a proposal removes it is a race. Rotations are announced once in 1,024 heights, a proposal goes first, and the node may be down.
- A spare key with a ticket from the launch is a second key that a thief gets, and that no printed revocation names.

**Suggested fix, untried.** Let a genesis and a contact give separate network and voting keys. That changes their formats, and helps no validator that exists.
