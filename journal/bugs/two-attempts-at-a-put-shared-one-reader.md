# Two attempts at a put to a bucket shared one reader

- **Bug:** 4610
- **State:** fixed
- **Found by:** the race detector, in `TestAWebPageDoesNotPassForABucket`
- **Tests:** `TestAnAnsweredRequestTakesNoBytesFromItsRetry`

**How it showed.** That test failed with a data race. No damaged object was seen, and each put carries its MD5.

**Cause.** A server can answer before it has read a request. Go's transport then still reads the body, while the S3 library rewinds it for a retry.

**Fix.** Each attempt sends its own copy of the body.

**Cost.** One copy in memory of each object that is being put to a bucket.
