# Caches could serve given-up blocks for 18 days

- **Bug:** 325
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestCachesKeepWhatAHeightNamesOnlyForSeconds`

**How it showed.** After blocks were given up, 24 URLs whose answers had been marked `immutable` until their expiry gave other blocks, other bytes or 404. No real cache was run.

**Cause.** What a height names was taken to be as lasting as what a hash names.

**Fix.** An answer by height may be kept for 15 s. A script gave blocks up in under 6 s, so the runbook has the nodes stay stopped for those 15 s.

**Cost.** A CDN asks again for each block that is read by height. For a blob the answer is a 304.
