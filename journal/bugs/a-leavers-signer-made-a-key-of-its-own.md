# A leaver's signer made a network key of its own

- **Bug:** 7645
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestALeaversSignerMakesNoKeyThatItsNodeLacksWhileItCanReturn`

**How it showed.** A newcomer with a signer was added, removed, added again, and rotated. The command reported success, and the node stopped voting, since it lacked the new network key.

**Cause.** The fix of [bug 3214](a-removed-validator-erases-its-only-key.md) gives a leaver a spare key, and ran in both homes. A rotation takes a signer's spare for one that its node has too.

**Fix.** A signer makes that key only when its old one is due for erasure, so that it can still start. It cannot return as that validator by then. Without a spare, a rotation asks for its new key to be copied to the node.

**Cost.** None.
