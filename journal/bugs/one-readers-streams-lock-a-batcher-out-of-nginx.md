# One reader's streams lock a batcher out of nginx

- **Bug:** 3124
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestOneReadersStreamsLockNobodyOutOfNginx`

**How it showed.** One address opens a few hundred streams of `/v1/events` through `deploy/nginx.conf`. Posts with a token then fail. The same streams at the node itself do no harm.

**Cause.** The sample does not limit connections, and the node behind it no longer sees addresses.

**Fix.** An address may have 64 streams, and 200 open reads in all. The runbook says to raise `worker_connections`, which a site's file cannot do.

**Cost.** nginx evicts nobody, so enough addresses, or connections that never finish a request, can still fill it. A node that ends TLS itself has no such weakness.
