# An answer without a length took headers out of the bucket

- **Bug:** 2621
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestABucketNeedsNeitherMD5sNorLengths`

**How it showed.** While objects came with no `Content-Length`, saves overwrote the headers of 8 of 10 frames.

**Cause.** An unknown size was read as no bytes.

**Fix.** Such an answer is read to its end, up to the limit.

**Cost.** None.
