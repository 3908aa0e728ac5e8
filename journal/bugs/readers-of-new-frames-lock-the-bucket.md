# Readers of new frames lock a proxy out of its bucket

- **Bug:** 2620
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestReadersOfANewFrameDoNotEachAskTheStoreForACharter`

**How it shows.** The bucket took 60 ms, and 10 to 20 readers fetched each of five new frames a second. One or two of five reads of expired frames got 503. The archive fell up to 106 blocks behind.

**Cause.** Each read of a height that its segment lacks asks the bucket for the next charter, under a lock. Every save and every uncached read queues for that lock.

**Suggested fix, untried.** Look for a later charter only if a certificate failed with `ErrUnknownCharter`, and make no request under the lock.
