# An index on its own volume is never rebuilt

- **Bug:** 2405
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestAnIndexOnItsOwnVolumeIsRebuilt`, `TestAPowerCutWhileAVolumesIndexIsSetAsideLosesNothing`

**How it shows.** `data/store/index` is a mount point, and the index is damaged or its disk replaced. Every start ends with "device or resource busy", and blames the disk. Emptying the volume does not help.

**Cause.** `DiscardIndex` sets the index aside by renaming its folder, which a mount point does not allow.

**Fix.** If the folder cannot be renamed, or is a link, its files move to `index/index.damaged/`. The manifests go first and the markers last, so whatever a power cut leaves is corrupt or empty, and is discarded again. A link used to be renamed, which silently put the new index on the store's own volume.

**Cost.** That volume needs room for both indexes during the rebuild.
