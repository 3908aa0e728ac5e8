# A follower's rotten key or ticket passed `barge verify` and the backup

- **Bug:** 12552
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAFollowersRottenKeyOrTicketIsFoundAndRestored`, `TestVerifyFindsALostListOfFollowers`

**How it showed.** With a bit flipped in `node.key` or `ticket.json`, both commands exited with 0, and the newest backup restored a node that no peer admits. `barge verify` did not read `followers.json` either.

**Cause.** A key's file has no checksum, and a home loads with a ticket that does not admit it, since a later charter may.

**Fix.** For a follower that has only ever had one key, both commands compare the two. `barge verify` exits with 1 if a sound ticket is for another key, and with 5 if the signature fails. The backup names the file as missing, so a restore takes an earlier one. `barge verify` also fails if no copy of a validator's list of followers can be read.

**Cost.** None.
