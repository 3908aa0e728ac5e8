# Over a slow link to its bucket, a proxy never serves a large payload

- **Bug:** 2613
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestALargePayloadIsServedOverASlowLinkToTheStore`

**How it showed.** With 8 Mbit/s from the bucket, six reads of an expired payload of 5 MiB got 503 on an idle link. The archive was also marked as failed.

**Cause.** 32 pieces share the link, each has 3.75 s, and no try keeps what it has read.

**Fix.** A frame begins with 8 reads at once. That grows to 32 while they are quick, and shrinks to 4 when they are slow. A reader's own deadline no longer counts against the store.

**Cost.** Up to two more round trips for a large payload. Each reader still needs about 2.3 Mbit/s.
