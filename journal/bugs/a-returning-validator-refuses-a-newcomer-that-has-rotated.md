# A returning validator refuses a newcomer that has rotated

- **Bug:** 2005
- **State:** fixed
- **Found by:** a model that tested charters
- **Tests:** `TestAReturningValidatorLetsInANewcomerThatHasRotated`, `TestForwardsMakeOneGuestOfEachAdmittedKey`

**How it showed.** While a validator is down, a newcomer replaces the others and then rotates its keys. The validator returns, refuses the newcomer as a stranger, and stays at its old height. Without the rotation it catches up.

**Cause.** A later member keeps its ticket for nodes that know only earlier charters. But that ticket is for its first key, and it knocks with the new one. Forwards are shown only to a node that dials.

**Fix.** A node that is refused as a stranger knocks again at once, with its first ticket and its forwards. If they lead from a key that is admitted, it is a guest, and brings the charters that make it a member. Each key can sponsor one guest, and a revoked or retired key none.
The first knock stays as it was, since an earlier release would take the forwards for the start of TLS.

**Cost.** One more connection. The returning node must be of this release.
