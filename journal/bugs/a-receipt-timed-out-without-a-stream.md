# A receipt timed out without a stream

- **Bug:** 7801
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestARecentReceiptNeedsNoStream`

**How it showed.** One of two nodes was down, and the other's front end held its event stream back or dropped it. The receipt of a blob from 595 blocks ago timed out after 30 s.

**Cause.** Since the fix of [bug 7111](a-liar-passes-off-a-recent-receipt-while-half-of-the-nodes-are-silent.md) the blocks after a copy come as a stream. Without one, the client fetched a single block and tried the stream again.

**Fix.** It tries one stream, and fetches the rest with many requests at once.

**Cost.** A stream that is held costs three block intervals and a second. Without a stream, the lookup is as slow as in [bug 7420](a-receipt-was-slow-with-one-of-two-nodes-dead.md).
