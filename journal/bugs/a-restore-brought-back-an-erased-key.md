# A restore into a surviving home brought back an erased key

- **Bug:** 12551
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARestoreBringsNoErasedKeyBackIntoAHomeThatHasSurvived`

**How it showed.** A restore of one lost file also put back a retired key that the node had erased. A validator that had left then went by that key until its next restart.

**Cause.** Every file that the home lacked counted as lost.

**Fix.** If the home and its store have survived, the restore skips each key that the node would have erased by that store's last block.

**Cost.** None. A home without a store gets the key, and its node erases it once it has caught up.
