# A backup exits with 0 without a file that is no blob

- **Bug:** 12760
- **State:** fixed
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestAnArchivesBackupNamesAttestationsThatHaveGone`, `TestABackupNamesRottenAttestations`, `TestABackupNamesLostSlotsOfTheBlocksThatItHolds`, `TestABackupNamesTheDamagedFilesOfTheStoreThatHaveNoBlobs`

**How it showed.** A stopped archive had one flipped bit in a file of headers, references, the catalog, the index or a charter, or in the store's label, or had lost such a file or one of attestations. The backup exited with 0. Its restore exited with 1, or lacked attestations that the backup before had.

**Cause.** The audit reads only blobs, and nothing compares a backup's names with those of the one before.

**Fix.** The audit runs the checks of `barge verify` on the copy's other files. Headers, references, the catalog and the index's tables are checked once, as blobs are, and the small files each time. The index tells which files must exist. The backup names what fails, and exits with 5.

Attestations are compared with the last backup that had no complaint of them, slot by slot. A file stays named until the node has them back, and a restore [adds what that backup has](a-restore-dropped-sound-attestations-for-an-older-file.md).

**Wrong guess.** To compare the finished copy would raise false alarms, since a running node prunes while it is copied. So the comparison comes first, and only the heights that the later copy of the store still has in its window count.

**Cost.** One more read of each new file without blobs.
