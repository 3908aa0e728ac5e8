# A void ticket cannot be renewed

- **Bug:** 2008
- **State:** fixed
- **Found by:** a model that tested charters
- **Tests:** `TestAVoidTicketCanBeRenewed`

**How it showed.** A charter has voided the tickets. The new operator runs `barge ticket` on the same contact, in the folder that has the old ones. It says that "another key has a ticket" with that name, though the key is the same.

**Cause.** The command compares whole tickets, with their signatures.

**Fix.** It compares the keys, also for the followers that `barge init` has made.

**Cost.** None.
