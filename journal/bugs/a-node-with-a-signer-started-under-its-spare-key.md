# A node with a signer started under its spare key

- **Bug:** 4950
- **State:** fixed
- **Found by:** a model that tried to break the fix of [bug 4706](keys-without-charters-restored-nothing.md), before that was released
- **Tests:** `TestANodeWithASignerTakesNoSpareKeyForTheOneThatItHasLost`

**How it showed.** A validator with a signer that had never rotated lost `node.key`. It started, its peers refused it, and no message named the file.

**Cause.** Any key in `keys/` was taken for that of a later charter, and `barge signer init` leaves a spare there.

**Fix.** Such a node exits, and names the file.

**Cost.** A rotated node with a signer that is restored without `node.key` needs a copy of `charters/` too.
