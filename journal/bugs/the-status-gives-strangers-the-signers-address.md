# The status gives strangers the signer's address

- **Bug:** 3012
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestTheStatusKeepsTheSignersAddressFromStrangers`

**How it showed.** A validator's signer is away. A caller from whom `/v1/peers` hides all addresses reads the signer's host and port in the `reason` of `/v1/status`.

**Cause.** The error of the signer's link names the address, and becomes the reason as it is.

**Fix.** The link's error has neither the address nor the socket's error, so no refusal that quotes the reason has them either. The log has both.

**Cost.** The operator must read the log to tell a refused connection from a failed look-up.
