# A backup to a bucket, a host or `~` landed in the current folder

- **Bug:** 10704
- **State:** fixed
- **Found by:** a model that followed the manual as a newcomer
- **Tests:** `TestAFolderIsNeitherAURLNorATilde`

**How it showed.** `--to s3://bucket/v000`, `--to nas:/backups` and `--to=~/backups` made the folders `s3:`, `nas:` and `~`, with the keys in them, and exited with 0.

**Cause.** Any value was a relative path, and the report repeated it as it was given.

**Fix.** Every flag that takes a folder refuses those forms, and names `./` as the way to mean them. The tilde is not expanded, or a proxy whose archive is in `./~` would begin afresh elsewhere. The report has the whole path.

**Cost.** Whoever has such a folder must now write `./` before it.
