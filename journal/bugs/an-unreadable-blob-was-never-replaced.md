# An unreadable blob was never replaced

- **Bug:** 4601
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnUnreadableBlobIsReplaced`, `TestAnUnreadableBlobThatHasExpiredIsAGapUntilItCanBeRead`, `TestABlobWhoseReplacementIsUnreadableStaysAGap`, `TestAnUnreadableSegmentIsReplacedAndLeavesTheProxyReady`, `TestAStoreThatIsDownIsNotTakenForDamaged`

**How it showed.** One blob's file gave an error when read. The proxy reported no gap, and after the window the frame got 503. `/readyz` failed in 10 of 150 polls, although nobody read.

**Cause.** Every failed read counted as a failure of the whole store, which the next save cleared. Only a blob in a gap was replaced, and such a failure makes no gap.

**Fix.** A failure is the object's own if the store then gives the progress, and fails at the object again. Such a blob makes a gap, and its replacement is read back. One object makes the archive unusable only if it stops a save.
A first version gave readers the error for an absent blob. It was dropped, since the search for an earlier post would have believed that.

**Cost.** Up to two more requests for a read that fails. A store that fails at random can show a false gap, until the blob is next read back. A timeout still counts against the whole store. An unreadable file of headers is [another bug](an-unreadable-file-of-headers-was-never-replaced.md).
