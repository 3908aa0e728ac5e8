# The status gives strangers the signer's address

- **Bug:** 3012
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestTheStatusKeepsTheSignersAddressFromStrangers`

**How it shows.** A validator's signer is away. A caller from whom `/v1/peers` hides all addresses reads the signer's host and port in the `reason` of `/v1/status`.

**Cause.** The error of the signer's link names the address, and becomes the reason as it is.

**Suggested fix, untried.** Keep the address and the socket's error for the log, and for local callers.
