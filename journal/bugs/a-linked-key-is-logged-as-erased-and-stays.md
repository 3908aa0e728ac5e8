# A linked key is logged as erased and stays

- **Bug:** 3013
- **State:** fixed
- **Found by:** a model that tested what a node reports
- **Tests:** `TestALinkedKeyIsNotCalledErasedWhileItStays`, `TestARetiredKeyIsErasedBehindALinkAndBesideADamagedOne`

**How it showed.** `node.key` is a symbolic link, and the validator rotates its keys. A window later it logs "erased a retired key". Only the link is gone, and the key is still in the file that it pointed to.

**Cause.** `EraseRetiredKeys` removes or replaces the name in the home, and does not ask whether that is a link.

**Fix.** The file behind the link is erased first. If that fails the link stays, the warning names the file, and the node tries again. A key is logged as erased only if none of its files is left.
One key file that could not be read or erased also kept all later ones from being erased. It no longer does.

**Cost.** The node deletes a file outside its home. Hard links are copies to it, like backups.
