# A charter counted a newcomer without its cold disk

- **Bug:** 9353
- **State:** fixed
- **Found by:** the author of cold folders, who listed it as a limit
- **Tests:** `TestACharterCountsNoNewcomerWhoseColdDisksAreAway`

**How it showed.** A newcomer said that it was ready while it could not read its older blobs. So charters could have retired their last copies. No release had the bug.

**Cause.** It only asked whether its store owed blocks below a base.

**Fix.** With cold folders, it also waits until each that has blobs can be read, and while it fetches those of a lost one.
