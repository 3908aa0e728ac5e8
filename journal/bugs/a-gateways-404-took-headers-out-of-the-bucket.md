# A gateway's 404 took headers out of the bucket

- **Bug:** 3002
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAWebPageDoesNotPassForABucket`, `TestARewriteKeepsTheRecordsThatItCannotProve`

**How it showed.** After one plain 404, five archived frames got 503 with the nodes down, and no gap was reported.

**Cause.** The S3 library calls any 404 `NoSuchKey`. The next save replaced the segment with only its own blocks.

**Fix.** A 404 without an S3 error code is a failure. A save that finds held heights missing from a segment makes them a gap and fails once, so it reads the segment again before it writes. A rewrite keeps the records that it cannot prove.

**Cost.** Damaged records stay in their segment.
