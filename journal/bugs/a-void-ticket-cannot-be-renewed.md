# A void ticket cannot be renewed

- **Bug:** 2008
- **State:** open
- **Found by:** a model that tested charters
- **Tests:** `TestAVoidTicketCanBeRenewed`

**How it shows.** A charter has voided the tickets. The new operator runs `barge ticket` on the same contact, in the folder that has the old ones. It says that "another key has a ticket" with that name, though the key is the same.

**Cause.** The command compares whole tickets, with their signatures.

**Suggested fix, untried.** Compare the keys.
