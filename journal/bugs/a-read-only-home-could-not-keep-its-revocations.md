# A read-only home could not keep its revocations

- **Bug:** 500
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestRevocationsAreKeptInTheStateFolder`

**How it showed.** With only `data/` writable, which the docs called enough, a revocation logged a stack trace of 1,500 characters and was not kept.

**Cause.** `revoked.bin` was always written in the home. The logger printed the file system library's error with its stack.

**Fix.** It goes to `storage.state_dir`, and to `data/` if that is not set and the home is read-only. A file that is already in the home is still read. The warning has only the error's text.

**Cost.** None.

**Checked.** A model-written second reading found nothing. The test fails if `storage.state_dir` is ignored.
