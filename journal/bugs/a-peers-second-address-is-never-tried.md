# A peer's second address is never tried

- **Bug:** 2906
- **State:** fixed
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestAPeersSecondAddressIsTried`, `TestTheLastAddressesServeWhileTheNameServersAreSilent`

**How it showed.** A contact's host name has two IPv4 addresses in a fixed order, and packets to the first are dropped. A follower with that contact gets no block. Its log can even blame the address that works.

**Cause.** Go's dialer gives each address at least 2 s, and `connectTimeout` is 2 s for them all.

**Fix.** Package `dial` tries the next address after 250 ms, beside the earlier ones, and all within a second. The signer's link uses it too.

**Cost.** A socket for each silent address, while an attempt lasts.
