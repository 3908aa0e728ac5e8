# One bit in a backup's list stops the restore

- **Bug:** 12761
- **State:** fixed
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestADamagedLineOfTheListCostsARestoreOnlyItsFile`, `TestARottenGenesisOrConfigComesFromAnotherBackupOrIsNamed`

**How it showed.** With one flipped bit in a backup's `backup.json`, `genesis.json` or `config.toml`, nothing was restored, not even the keys.

**Cause.** The list has no checksum or second copy, and its reader gives up at the first bad line. The other two are needed before anything is written, and backups share them by hard links.

**Fix.** Each backup has second copies of the three in `spare/`, which it shares with no other. Each line of the list has a checksum, and one that fails is taken from the other copy. The genesis and the settings also come from any earlier backup whose copy passes. If none does, the restore names the file, and goes on once the operator has put one into the home.

**Cost.** Three small files a backup. Lists without checksums, which no release has written, are not read.
