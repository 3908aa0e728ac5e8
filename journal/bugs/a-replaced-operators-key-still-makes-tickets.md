# A replaced operator's key still makes tickets

- **Bug:** 3109
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestAReplacedOperatorsKeyMakesNoNewTicketsByDefault`

**How it shows.** The operator's key is replaced with the default flags. Its holder then signs a ticket for a new follower, which goes live and posts to the commons. So a revoked follower can return under another key.

**Cause.** Every past issuer stays accepted, and a ticket has no date.

**Suggested fix, untried.** Make a change of the operator choose between voiding and keeping the tickets, or list the kept ones in the charter.
