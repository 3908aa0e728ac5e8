# A contact got in without a ticket

- **Bug:** 1106
- **State:** fixed
- **Found by:** a comparison of the promises with those of `b930fe78`
- **Tests:** `TestAContactBringsOnlyChartersUntilItsTicketCanBeChecked`, `TestAStaleFollowerJoinsThroughAContactWithALaterOperatorsTicket`

**How it showed.** A node gave a whole session to any configured contact that it dialed, under whatever name that claimed, also after a charter had voided its ticket. Promise E1 had been weakened to say so.

**Cause.** A stale node may be unable to check its only contact's ticket until that has sent it the charters.

**Fix.** Such a contact is a guest, with no name, and only charters and orders pass. Once a charter proves its ticket, it gets a new session.
