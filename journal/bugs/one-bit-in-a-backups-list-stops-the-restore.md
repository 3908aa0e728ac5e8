# One bit in a backup's list stops the restore

- **Bug:** 12761
- **State:** open
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestADamagedLineOfTheListCostsARestoreOnlyItsFile`

**How it showed.** With one flipped bit in a backup's `backup.json`, `genesis.json` or `config.toml`, nothing was restored, not even the keys.

**Cause.** The list has no checksum or second copy, and its reader gives up at the first bad line. The other two are needed before anything is written, and backups share them by hard links.

**Done so far.** A restore takes those two from any backup whose copy passes the checksum. If none does, it names the file, and goes on once the operator has put a copy into the home (`TestARottenGenesisOrConfigComesFromAnotherBackupOrIsNamed`).

**What a fix needs.** Each backup needs second copies of the three files that it shares with no other, and the list a checksum.
