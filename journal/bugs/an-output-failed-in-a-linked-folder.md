# An output failed behind a link in a linked folder

- **Bug:** 6792
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands
- **Tests:** `TestAnOutputFollowsALinkUpFromALinkedFolder`

**How it showed.** `--output` named a link to `../file` in a linked folder on another volume, and failed with "invalid cross-device link".

**Cause.** The fix of bug 6604 chose the folder for the new file by the path's text.

**Fix.** It resolves that folder's links.

**Cost.** None.
