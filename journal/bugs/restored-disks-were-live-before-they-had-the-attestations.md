# Restored disks were live before they had the attestations

- **Bug:** 12701
- **State:** fixed
- **Found by:** a model that tested the fix of bug 12104
- **Tests:** `TestANodeThatWasFarBehindOwesTheAttestationsOfItsAbsence`, `TestARestoreSurvivesAPowerCutAtEveryWrite`

**How it showed.** The scene of [12104](a-new-disk-was-live-before-it-had-the-attestations.md), with each disk restored from a backup that was older than the attestations.

**Cause.** Only a start with an empty store left the note that attestations are owed.

**Fix.** A restore of the store leaves it too. So does any node that passes more than the 256 recent blocks at once, as on an old disk, and its note then names the height from which it owes.

**Cost.** If keys have retired since that height, such a node is `live` only after its sweep. So is one that has rebuilt its index.
