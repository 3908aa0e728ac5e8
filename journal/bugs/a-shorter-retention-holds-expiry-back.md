# A shorter retention holds expiry back

- **Bug:** 2811
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestAShorterRetentionHoldsNoBlockOnceAllEarlierOnesHaveExpired`

**How it shows.** A charter lowers the retention of a busy chain. Every node still serves a blob 30 s after it and all earlier blocks have expired. With outages it was over three minutes. Nothing is lost.

**Cause.** `windowLeftBefore` takes the boundary to be 128 intervals after the announcement, and eager blocks reach it in seconds. `IsPastDate` applies that bound to readers too.

**Fix.** A node judges reads by the real header at the boundary, with `IsPastDateAmong`. It applies the chain's own rule of expiry to that header, so no block is refused before all earlier ones have expired.

**Cost.** The bytes stay on disk as long as before. Deleting still goes by the bound, which a peer can check without that header.
