# A node that had given up its only cold disk repaired nothing

- **Bug:** 13252
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAStoreWhoseColdFoldersAreAllGivenUpRepairsOnTheFastDiskWhileThatHasRoom`

**How it showed.** After `barge cold lost` without `--replaced`, the node stayed `filling`, although its peers had every blob and its fast disk had room. An archive also ignored that disk when it turned up again.

**Cause.** Old blocks wait for a cold folder, so that they do not fill the fast disk. That wait had no end once every path was given up.

**Fix.** They then go to the fast disk, while an eighth of it is free. A disk that is only away or full is still waited for.
