# A replaced operator's key still makes tickets

- **Bug:** 3109
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestAReplacedOperatorsKeyMakesNoNewTicketsByDefault`

**How it showed.** The operator's key is replaced with the default flags. Its holder then signs a ticket for a new follower, which goes live and posts to the commons. So a revoked follower can return under another key.

**Cause.** Every past issuer stays accepted, and a ticket has no date.

**Fix.** A proposal with `operator=` is refused unless it also has `tickets=void` or `tickets=keep`, and the refusal says what each means. Voiding by default would cut off every follower. The safe way without an outage is to keep the tickets, [renew them](a-void-ticket-cannot-be-renewed.md), and then void the old ones.
Listing the kept tickets in the charter was not tried. It changes the format, and whoever has lost the operator's key may have lost the list too.

**Cost.** A script that replaces the operator's key needs one more setting. A key whose tickets are kept, on request or by an earlier release, can still make more until a charter voids them.
