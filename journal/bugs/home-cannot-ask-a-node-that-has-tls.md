# `--home` cannot ask a node that has TLS

- **Bug:** 3014
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestAHomeLeadsToItsNodeThatHasTLS`

**How it showed.** A node has a trusted certificate for its public name. `status --home` and `charter approve --home` exit with 5. With `--node` and that name they work.

**Cause.** `localURL` gives the address that the node listens on, and the certificate is checked against that. `peers` and `rotate` use it too.

**Fix.** With `--home`, a command trusts exactly the certificate in the home's `api.tls_cert`, whatever names that has.

**Cost.** The user must be able to read that file.
