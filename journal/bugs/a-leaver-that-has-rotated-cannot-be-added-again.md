# A leaver that has rotated cannot be added again

- **Bug:** 3219
- **State:** fixed
- **Found by:** a model that tested the leads of earlier testers
- **Tests:** `TestALeaverIsNotProposedAgainWithTheKeyThatItRetired`

**How it showed.** A validator rotates its keys, and is later removed. Its `contact.json` is proposed again. The proposal names the retired key, and waits for a readiness that never comes, while the node is live.

**Cause.** Only `barge keygen` writes that file.

**Fix.** `barge charter rotate` rewrites the file with the new keys, and `propose --add` refuses a retired network key. It does not put the last key in its place, since a thief may have made that.

**Cost.** A validator that has rotated at a signer or with an earlier release has no such file. It is refused at once, and needs a new home. So does one whose voting key was erased, a window after it left.
