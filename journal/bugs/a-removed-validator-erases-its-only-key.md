# A removed validator erases its only key

- **Bug:** 3214
- **State:** partly fixed
- **Found by:** a model that followed up leads
- **Tests:** `TestARemovedValidatorStillStartsAWindowLater`, `TestALeaverAndItsSignerEraseItsOnlyKeyWhileItFollows`, `TestARemovedValidatorFollowsAWindowLaterWithoutTheOperator`

**How it shows.** A validator that has never rotated is removed, and goes on as a follower. A window later it erases `node.key`, and its next start fails. It warns of this beforehand.

**Cause.** Its first key is both its voting key, which must be erased, and its network key.

**Fix.** As soon as it has left, the node makes a second key, and writes `follower-contact.json`. The operator has a whole window to sign a ticket for that, under the same name.
Once the first key is erased, the same home starts with the second. Without a ticket it waits and says so.

**Cost.** One more key and file in such a home. A home whose key 1.0.0 has erased still needs a new one.

**What is left** is the operator's step. These ways round it were weighed, and not built. Peers admit a key only if a charter has listed it, or the operator has signed its ticket. A leaver can get neither by itself.

- Keeping the key undoes what `TestALeaversOnlyKeyIsErasedAWindowLater` protects.
- Letting the old key sign a ticket for a new one gives a removed validator, or the thief of its key, any number of identities. Bans, budgets and revocations all go by key. Tickets are also in signed posts, so nodes would differ on which blocks are valid.
- Rotating by itself when a proposal removes it is a race. Rotations are announced once in 1,024 heights, a proposal goes first, and the node may be down.
- A spare key with a ticket from the launch is a second key that a thief gets, and that no printed revocation names.

**Suggested fix, untried.** Let a genesis and a contact give separate network and voting keys. That changes their formats, and helps no validator that exists.

**Another, also untried.** The old key could sign a forward to the new one, and peers could count the session as the old key's for bans, budgets and revocations. That gives a thief no more identities than today, and helps existing validators. But a peer's key is both its identity and what checks its signatures, so the two would first have to be parted in every package. The node could then follow, and would still need a ticket to sign posts.
