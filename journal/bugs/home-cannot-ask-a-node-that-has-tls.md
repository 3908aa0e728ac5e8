# `--home` cannot ask a node that has TLS

- **Bug:** 3014
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestAHomeLeadsToItsNodeThatHasTLS`

**How it shows.** A node has a trusted certificate for its public name. `status --home` and `charter approve --home` exit with 5. With `--node` and that name they work.

**Cause.** `localURL` gives the address that the node listens on, and the certificate is checked against that. `peers` and `rotate` use it too.

**Suggested fix, untried.** Pin the home's own certificate.
