# A contact gets in without a valid ticket

- **Bug:** 1003
- **State:** fixed
- **Found by:** a comparison of the promises with their frozen list
- **Tests:** `TestAContactWithAForgedTicketDoesNotGetIn`

**How it shows.** E1 says that only validators and holders of a ticket get in, and none under another's name. A node that dials a key from its own `contacts` starts a session although the ticket is false, and under the name that the peer claims.

**Cause.** `Network.vouches` is there for a node that was away, and knows neither its contact's charter nor the operator of its ticket (G3). But it applies at all times, also at a node that is current, and the session is a full one.

**Untried.** Such a session could carry only charters until the ticket checks, and end if it still does not.

**Fix.** Such a contact is refused, unless it claims a later charter than the node knows, which might prove its ticket. It is then a guest: it has no name, and only charters and orders pass. Once its ticket can be checked, it gets a new session.
`TestAContactBringsOnlyChartersUntilItsTicketCanBeChecked` and `TestAStaleFollowerJoinsThroughAContactWithALaterOperatorsTicket` show that.
