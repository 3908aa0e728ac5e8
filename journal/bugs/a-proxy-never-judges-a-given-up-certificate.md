# A proxy never judges a given-up Nitro certificate

- **Bug:** 2609
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAProxyCallsAGivenUpCertificateInvalid`

**How it showed.** After one rollback, a node called 4 of 4 given-up certificates invalid. The proxy answered "unavailable" each time, with all nodes up. Nitro nodes behind it stop at that batch.

**Cause.** The archive keeps one certificate for 32 blocks, so the era of the others is unknown, and `blockOf` gives no verdict. The archive is always asked first.

**Fix.** That of [bug 2705](a-certificate-of-a-void-era-is-claimed-valid.md). Another hash at the height needs no certificate. The same hash without one is judged by `Orders.Fate`.

**Cost.** None. The verdict needs a fresh testimony, as before, since a later order could bring the block back.
