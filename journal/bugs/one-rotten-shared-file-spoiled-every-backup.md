# One rotten shared file spoiled every backup unseen

- **Bug:** 12550
- **State:** fixed
- **Found by:** a model that read the journal
- **Tests:** `TestSharedFilesAreCheckedInTurn`

**How it showed.** A bit flipped in a backup's segment. Each later backup linked that file, and exited with 0.

**Cause.** A file was shared by its size and time, and never read again.

**Fix.** Each backup checks the checksums of the home's shared files, and of the sixteenth of the store's bytes that were read longest ago, or 4 GiB if that is more. It copies a rotten file anew from the node, and says so.

**Cost.** That much reading at each backup. In a store of over 4 GiB, rot can go unseen for up to 16 backups.
