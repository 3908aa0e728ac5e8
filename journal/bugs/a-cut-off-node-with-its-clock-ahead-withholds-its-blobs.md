# A cut-off node with its clock ahead withholds its blobs

- **Bug:** 7151
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestACutOffNodeThatStartsWithItsClockAheadServesItsBlobs`

**How it shows.** A node starts with its clock past a blob's `expires_at`, and reaches no validator. It says 503 for that blob, which W4 has it serve.

**No fix keeps both promises.** A node that returns with a right clock after the window has the same disk, the same clock and no messages. B5 has that one refuse, and it was [bug 19](old-disk-served-expired-blobs.md) that it did not.
