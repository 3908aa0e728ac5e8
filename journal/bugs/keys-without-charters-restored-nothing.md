# Keys without their charters restored nothing

- **Bug:** 4706
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAHomeWhoseKeysAreNewerThanItsChartersNeedsNoFirstKey`, `TestOnlyAKeyThatIsAheadIsLeftToThePeersToCheck`

**How it showed.** A validator was restored from the home of its join and the `keys/` of a rotation, without the retired `node.key`. It exited, and advised replacing the validator.

**Cause.** [The earlier fix](a-backup-without-the-retired-key-restored-nothing.md) took only a key that the home's own charters name.

**Fix.** A home without any such key goes by a network key that no known charter has had. Its peers admit it by their charters, and send those. It follows until then. Changing the home alone failed, since the network also checked its own key before it listened.

**Cost.** Such a start checks neither the name nor the contacts. It tries only one key, so one that no charter ever got must be moved out of `keys/`.
