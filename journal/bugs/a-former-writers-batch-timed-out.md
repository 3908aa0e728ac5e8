# A former writer's saved batch timed out

- **Bug:** 6606
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands and the API
- **Tests:** `TestASavedPostGetsItsReceiptAgainAfterItsWriterWasReplaced`

**How it showed.** The repeat of 64 saved blobs did not end within a minute.

**Cause.** The fix of bug 6104 asked for each receipt in turn, and each waits until the node is current.

**Fix.** The client asks for the first alone. If that is a repeat, it signs, and the node gives all receipts at once.

**Cost.** If only some of the blobs are saved, the call ends as pending and not as forbidden, since its signature has left.
