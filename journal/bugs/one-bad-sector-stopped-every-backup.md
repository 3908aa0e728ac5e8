# One bad sector at an archive stopped every backup

- **Bug:** 10307
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestABadSectorAtTheNodeCostsABackupOnlyItsBlockOrFile`, `TestALongRunOfBadSectorsCostsOnlyItsBlocks`, `TestAFileThatItMayNotReadCostsABackupOnlyThatFile`

**How it showed.** One sector under a blob could not be read. Each backup ended with `input/output error`, and had not even the keys.

**Cause.** The copy read plain files, where the node reads through package `sectors`.

**Fix.** The copy does too, and goes past a longer run in steps of 256 KiB, up to 16 MiB or half of the file. In a segment the zeros cost the blocks that fail their check. Any other file with such a sector is named as missing, and one of the home is left out, so that no key is ever copied wrong. So is a file of the home that the caller may not read. The backup exits with 5.

**Cost.** None. A disk that fails as a whole, or an index that cannot be opened, still fails the backup: `--no-store` then saves the home.
