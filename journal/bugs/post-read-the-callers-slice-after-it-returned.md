# `Client.Post` read the caller's slice after it had returned

- **Bug:** 11
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestAPostIsDoneWithTheCallersBytesWhenItReturns`

**How it showed.** A sequencer that reused its buffer had bytes committed that were part of one frame and part of the next.

**Cause.** An attempt can outlive the call, and was still uploading the caller's memory.

**Fix.** Every way of posting, in `Client` and in `Node`, works on its own copy.

**Cost.** One or two more copies of each blob.
