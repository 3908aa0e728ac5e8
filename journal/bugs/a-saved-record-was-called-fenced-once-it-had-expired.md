# A saved record was called fenced once it had expired

- **Bug:** 10605
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests against the promises
- **Tests:** `TestAnExpiredRecordIsNotCalledFencedAndEndsItsAppender`, `TestAnExpiredRecordIsNeitherAbsentNorSavedAgain`

**How it showed.** The repeat of a record that had a receipt got 409 `fenced`, which says that it was never saved, once it had expired and a later epoch was open.

**Cause.** The refusal looked at the epoch before the expiry. The second test expected that answer.

**Fix.** A number that is saved and has expired gets 410 at any epoch that has been opened. The Go client proves that by the position, as it does `fenced`, and its appender ends with `ErrExpired`.
