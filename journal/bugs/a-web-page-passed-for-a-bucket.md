# A web page passed for a bucket

- **Bug:** 3001
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAWebPageDoesNotPassForABucket`, `TestABucketNeedsNeitherMD5sNorLengths`

**How it showed.** For 4 s a gateway answered everything with 200 and HTML. The proxy stayed ready, and 8 of 8 frames were lost.

**Cause.** Any 200 counted as a durable put.

**Fix.** A put needs the MD5 of its bytes as the ETag, or else is read back. HTML without an ETag fails any request. Requiring just any ETag was rejected, since a static page has one.

**Cost.** A get for each put at a server whose ETags are not MD5 sums.
