# A follower never dialed an archive among its contacts

- **Bug:** 15
- **State:** fixed
- **Found by:** an independent review of the project's history
- **Tests:** `TestEveryContactIsProbedForABlockThatTheUsualPeersCannotRepair`, `TestAProbedContactIsDialedBesideTheGateways`

**How it showed.** An archive had lost a segment, or had been away for longer than the window. The other archive was among its contacts, in another region, and was never asked.

**Cause.** A follower keeps three standbys, near ones first. It never roamed for a repair, and its roaming never got past the near contacts.

**Fix.** While a follower lacks expired blocks that it is to keep, or a repair that its usual peers do not give, it visits its contacts: the followers at once, and the validators eight at a time. It stays with any that sends blocks.

**Cost.** Up to eight more sessions, and one for each follower among its contacts, during a search. If blocks are lost for good the tours go on, once an hour.
