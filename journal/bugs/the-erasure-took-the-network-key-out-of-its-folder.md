# The erasure took the network key out of `keys/`

- **Bug:** 4308
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheKeysFolderSufficesAfterARotation`, `TestAMemberKeepsTheOnlyKeyWithWhichItCanStart`

**How it showed.** An older home with a newer `keys/` could not vote. It then erased `node.key`, and could not start.

**Cause.** The network key was moved over the retired `node.key`, out of the folder that the manual says to back up. And a member that had only a retired key was treated as a leaver.

**Fix.** The key is copied, and one that 1.0.0 has moved is put back. Only a validator that has left erases the key that it goes by.

**Cost.** A member that lacks its present network key keeps the retired one until that is restored.
