# Over a slow link to its bucket, a proxy never serves a large payload

- **Bug:** 2613
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestALargePayloadIsServedOverASlowLinkToTheStore`

**How it shows.** With 8 Mbit/s from the bucket, six reads of an expired payload of 5 MiB got 503 on an idle link. The archive was also marked as failed.

**Cause.** 32 pieces share the link, each has 3.75 s, and no try keeps what it has read.

**Suggested fix, untried.** Time a read by its progress, or use the client's growing window.
