# A 401 from one node and a 403 from another made exit code 1

- **Bug:** 341
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestATokenThatIsUnknownAtOneNodeAndForbiddenAtTheOtherIsRefused`

**How it showed.** One node did not know a token, and the other did not allow it the namespace. Nothing was committed, but `barge post` exited with 1. Its help promises 6 if the token or the key was refused.

**Cause.** Neither code had a majority, so the client's error carried none.

**Fix.** If every node has said 401 or 403, the error is both `ErrUnauthorized` and `ErrForbidden`. No call ends sooner than before, and a post that may still commit is `ErrPending` as before.

**Cost.** None.
