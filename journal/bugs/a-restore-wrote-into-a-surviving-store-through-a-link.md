# A restore wrote into a surviving store through a link

- **Bug:** 10308
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestALinkGivesTheStoreAndTheTokensNoSecondName`, `TestARestoreWritesNothingIntoAStoreThroughALink`

**How it showed.** `data/store/blobs` was a link to a disk inside the home. A restore of one small file put back a half-written segment, which the node then moved over its whole cold copy.

**Cause.** The store was known only by its name, so under the disk's own name its files passed for the home's. A linked `tokens/` had the same fault, and came back with its revoked tokens.

**Fix.** The store's folders, the cold ones, `data/`, the state folder, the keys, the tokens and the signing records are known by what they resolve to, and each has one name in a backup or none. A restore applies the same test to the home as it is now, so it skips such files in older backups too.

**Cost.** A few system calls for each file of the home.
