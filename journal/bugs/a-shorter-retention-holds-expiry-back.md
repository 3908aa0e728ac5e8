# A shorter retention holds expiry back

- **Bug:** 2811
- **State:** open
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestAShorterRetentionHoldsNoBlockOnceAllEarlierOnesHaveExpired`

**How it shows.** A charter lowers the retention of a busy chain. Every node still serves a blob 30 s after it and all earlier blocks have expired. With outages it was over three minutes. Nothing is lost.

**Cause.** `windowLeftBefore` takes the boundary to be 128 intervals after the announcement, and eager blocks reach it in seconds. `IsPastDate` applies that bound to readers too.

**Suggested fix, untried.** For readers, go by the real header at the boundary, which the node has.
