# The sample nginx does not limit reads by RPC

- **Bug:** 2908
- **State:** fixed
- **Found by:** a model that tested the design's assumptions
- **Tests:** `TestNginxLimitsReadsByRPC`

**How it showed.** With the rate at 10 a second, 300 of 300 calls of `blob.GetAll` were served in 0.4 s. Nitro's reads are made in the same way.

**Cause.** `deploy/nginx.conf` exempts every POST, and the runbook turns the node's own limit off.

**Fix.** The sample counts the POSTs to `/celestia/` and `/nitro/` as reads.

**Cost.** A rollup's posts by those routes count too, since nginx does not look at the method of a call.
