# A backup without the validator's keys exited with 0, and the restore preferred it

- **Bug:** 10309
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestABackupWithoutTheKeysSaysSoAndARestoreFindsThem`

**How it showed.** `keys/` was a link to a volume that was away during a backup. The backup, its restore and `barge verify` all exited with 0, and the validator could neither vote nor follow.

**Cause.** A link that led nowhere counted as a file that had vanished. No command compared the keys with the charter, so an empty mount point passed too.

**Fix.** The home says which files its node needs, among them the keys of its newest charter. A backup that lacks one, or meets a link that leads nowhere, is still made. It names what is missing in its manifest, and exits with 5. A restore takes those files from the last backup that has them. Such a link inside the store fails both commands, and so does an empty mount point under the node's data. `barge verify` checks the keys.

**Cost.** The backup of a validator whose keys a charter has replaced with another home's exits with 5 for good.
