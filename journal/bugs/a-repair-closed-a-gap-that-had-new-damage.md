# A repair closed a gap that had new damage

- **Bug:** 2802
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestARepairDoesNotCloseAGapThatHasNewDamage`

**How it showed.** While one frame of a block was being repaired, a read found a second one damaged. Nothing was logged, the gap closed, and that frame expired.

**Cause.** A loss was noted only at a height that was held. The repair then counted the height as held, by a check from before the damage.

**Fix.** A loss is noted at any stored height. Each piece of work remembers when it began, and cannot close a gap or settle a doubt that has been noted since.

**Cost.** Such a height is repaired twice.
