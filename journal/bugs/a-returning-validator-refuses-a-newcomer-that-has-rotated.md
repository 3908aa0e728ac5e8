# A returning validator refuses a newcomer that has rotated

- **Bug:** 2005
- **State:** open
- **Found by:** a model that tested charters
- **Tests:** `TestAReturningValidatorLetsInANewcomerThatHasRotated`

**How it shows.** While a validator is down, a newcomer replaces the others and then rotates its keys. The validator returns, refuses the newcomer as a stranger, and stays at its old height. Without the rotation it catches up.

**Cause.** A later member keeps its ticket for nodes that know only earlier charters. But that ticket is for its first key, and it knocks with the new one. Forwards are shown only to a node that dials.

**Suggested fix, untried.** Send the forwards with the knock, and admit the key that they lead to as a guest.
