# `barge verify` sent a backup of format 4 back to the old release

- **Bug:** 4309
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestVerifySaysHowToCheckAStoreOfFormat4`

**How it showed.** It said that this release does not know the format, though the node migrates that very store.

**Cause.** It never looked whether the unknown format was 4.

**Fix.** It says to start the node first.

**Cost.** It still cannot check such a store before its migration, and exits with 1.
