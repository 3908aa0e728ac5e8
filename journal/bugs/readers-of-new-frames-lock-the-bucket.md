# Readers of new frames lock a proxy out of its bucket

- **Bug:** 2620
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestReadersOfANewFrameDoNotEachAskTheStoreForACharter`

**How it showed.** The bucket took 60 ms, and 10 to 20 readers fetched each of five new frames a second. One or two of five reads of expired frames got 503. The archive fell up to 106 blocks behind.

**Cause.** Each read of a height that its segment lacks asks the bucket for the next charter, under a lock. Every save and every uncached read queues for that lock.

**Fix.** Later charters are sought only after a certificate of an unknown one. Other reads and saves take no lock for them.

**Cost.** None.
