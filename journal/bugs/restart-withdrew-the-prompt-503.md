# A restart during an outage withdrew the prompt 503

- **Bug:** 49
- **State:** fixed
- **Found by:** an independent review of the API, and two checks of the promises
- **Tests:** `TestAValidatorThatStartsInAnOutageTellsItsFollowersSo`

**How it showed.** While a validator restarted in an outage, its followers dropped `cannot_commit`. With two that kept restarting, a post waited 19 s for its 503.

**Cause.** For 2.5 s after its start a node told its followers that it heard a quorum, without looking.

**Fix.** Until its first commit it tells them what it really hears. Its own clients keep the 2.5 s.

**Cost.** None.
