# One unreadable file kept the rest of a gap open

- **Bug:** 2604
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnUnreadableSegmentKeepsNoLaterOneFromBeingFilled`

**How it showed.** With one file of headers unreadable, 19 of 20 frames in other files were never fetched.

**Cause.** Every attempt began at the gap's first height, and ended at its first failure.

**Fix.** After a failure, later segments are tried at doubling distances. One that is stored splits the gap. A blob that cannot be read is replaced.

**Cost.** None. The unreadable file itself is [another bug](an-unreadable-file-of-headers-was-never-replaced.md).
