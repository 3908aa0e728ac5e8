# A copy of a bucket passed for the original

- **Bug:** 13301
- **State:** fixed
- **Found by:** a model's seeded test of the proxy
- **Tests:** `TestACopyOfARunningProxysBucketIsCheckedThoughItHasTheLastStamp`

**How it showed.** A bucket was copied by name while its proxy ran, and the proxy was restarted on the copy at once. It reported no gap and nothing unchecked, and lacked the blobs that had been posted during the copy. Only the window's next check would have found that, up to six days later.

**Cause.** The stamp is last by name, so the copy had the current one. [The seal](a-copy-of-a-proxys-folder-had-a-hole-that-nothing-reported.md) tells a folder from its copy by the file system's word, and had nothing for a bucket.

**Fix.** The seal has the bucket's server, name and prefix.

**Cost.** A new address for the same bucket costs one whole check.
