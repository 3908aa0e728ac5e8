# A disk error at a node without tokens gave a valid post a 401

- **Bug:** 418
- **State:** fixed
- **Found by:** a tester of the core, who injected errors into real processes
- **Tests:** `TestANodeThatCannotTellWhetherItHasTokensRefusesNoPostForGood`

**How it showed.** While the look for the folder of tokens failed with EIO, a node that had never had a token said "Send a valid token" to every post.

**Cause.** Any error but "not found" was taken to mean that the folder exists.

**Fix.** The error is passed on, so the post gets 503, as it does if a token's file cannot be read.

**Cost.** None.
