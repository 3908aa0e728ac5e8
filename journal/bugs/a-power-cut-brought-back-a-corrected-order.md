# A power cut brought back an order that had been corrected

- **Bug:** 7600
- **State:** fixed
- **Found by:** a model that checked a record against the promises
- **Tests:** `TestAnOutputIsOnDiskWhenItsCommandEnds`

**How it showed.** `barge order --output` replaced an order that kept too few blocks, and the machine lost power just after. The node started under the old order and passed it on, and all withheld a confirmed blob (OR6).

**Cause.** `--output` synced the file, and not its folder. The finder cut the power after ten other commands too, and found their work on disk.

**Fix.** Every `--output` syncs the folder, unless that cannot be read or synced at all.

**Cost.** One more sync for each such command.
