# One reader's streams lock a batcher out of nginx

- **Bug:** 3124
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestOneReadersStreamsLockNobodyOutOfNginx`

**How it shows.** One address opens a few hundred streams of `/v1/events` through `deploy/nginx.conf`. Posts with a token then fail. The same streams at the node itself do no harm.

**Cause.** The sample does not limit connections, and the node behind it no longer sees addresses.

**Suggested fix, untried.** Add a `limit_conn` for each address, and say how far to raise `worker_connections`.
