# A proxy never mended a long gap of expired headers

- **Bug:** 5010
- **State:** fixed
- **Found by:** a model that read the project's admitted limits
- **Tests:** `TestALongGapOfExpiredHeadersIsFetchedAgain`

**How it showed.** With over 256 expired headers missing, their frames got 503 for good, although the archive had the blobs and the nodes the headers.

**Cause.** Each segment had to hold every header up to a certificate.

**Fix.** A part holds a path of landmarks from a later block. Each segment is fetched alone, newest first.

**Cost.** A read for each block with blobs, and up to 640 more headers for each segment. The chain's history before an archive's first block is not fetched. Headers of version 0 have no landmarks, so among those only 1,024 below a certificate are. Beyond 256 gaps, a gap is reported whole although some of its heights are served.
