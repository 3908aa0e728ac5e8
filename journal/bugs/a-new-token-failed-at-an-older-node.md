# A new token failed at a node that was not upgraded

- **Bug:** 6603
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands and the API
- **Tests:** `TestATokensDefaultQuotaGrowsWithTheBlocks`

**How it showed.** A token's file was copied to a node of 1.0.0, which called it damaged and answered 503.

**Cause.** The fix of bug 3105 left the share out of the file.

**Fix.** The file has the share as before, and a mark that it is the default.

**Cost.** None.
