# A linked key is logged as erased and stays

- **Bug:** 3013
- **State:** open
- **Found by:** a model that tested what a node reports
- **Tests:** `TestALinkedKeyIsNotCalledErasedWhileItStays`

**How it shows.** `node.key` is a symbolic link, and the validator rotates its keys. A window later it logs "erased a retired key". Only the link is gone, and the key is still in the file that it pointed to.

**Cause.** `EraseRetiredKeys` removes or replaces the name in the home, and does not ask whether that is a link.

**Suggested fix, untried.** Erase the link's target too. If that fails, say so and name the file.
