# A proxy never judges a given-up Nitro certificate

- **Bug:** 2609
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestAProxyCallsAGivenUpCertificateInvalid`

**How it shows.** After one rollback, a node called 4 of 4 given-up certificates invalid. The proxy answered "unavailable" each time, with all nodes up. Nitro nodes behind it stop at that batch.

**Cause.** The archive keeps one certificate for 32 blocks, so the era of the others is unknown, and `blockOf` gives no verdict. The archive is always asked first.

**Suggested fix, untried.** Judge by the orders, as the contract does. Fetch the block's certificate if an earlier order is missing.
