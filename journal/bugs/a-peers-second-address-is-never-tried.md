# A peer's second address is never tried

- **Bug:** 2906
- **State:** open
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestAPeersSecondAddressIsTried`

**How it shows.** A contact's host name has two IPv4 addresses in a fixed order, and packets to the first are dropped. A follower with that contact gets no block. Its log can even blame the address that works.

**Cause.** Go's dialer gives each address at least 2 s, and `connectTimeout` is 2 s for them all.

**Suggested fix, untried.** Resolve the name in the peer dialer, and take its addresses in turn. The signer's dial needs the same.
