# A backup exits with 0 without a file that is no blob

- **Bug:** 12760
- **State:** open
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestAnArchivesBackupNamesAttestationsThatHaveGone`

**How it showed.** A stopped archive had one flipped bit in a file of headers, references, the catalog, the index or a charter, or in the store's label, or had lost such a file or one of attestations. The backup exited with 0. Its restore exited with 1, or lacked attestations that the backup before had.

**Cause.** The audit reads only blobs, and nothing compares a backup's names with those of the one before.

**Done so far.** A backup reads its copy of the attestations, names the damaged files, and exits with 5 (`TestABackupNamesRottenAttestations`).

**What a fix needs.** The audit must check the store's other files once, as it does blobs, and report them apart from lost blobs. It must tell a file that has gone from one that was pruned or rewound.
