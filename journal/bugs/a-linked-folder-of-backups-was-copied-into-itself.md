# A linked folder of backups was copied into itself

- **Bug:** 10313
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestALinkToTheBackupsIsNotCopied`

**How it showed.** With a link in the home to the backups, each had twice the files of the last, and a restore left 16 copies of the key in the home.

**Cause.** `--to` was compared only with the home's top folders, but the listing follows links.

**Fix.** Any folder that resolves to the backups, or into one of them, is left out. A restore refuses a home that resolves into them.

**Cost.** None.
