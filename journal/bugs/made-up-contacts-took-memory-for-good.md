# Made-up contacts took a follower's memory for good

- **Bug:** 42
- **State:** fixed
- **Found by:** an independent review of the peer network
- **Tests:** `TestAKeyThatNoHandshakeHasProvedGetsNoAccount`

**How it showed.** A liar answered each request to be fed with contacts whose keys it had made up. The follower's heap grew by 59 MiB a day.

**Cause.** Dialing a key, or sending it a request, opened a budget account, and accounts are never removed.

**Fix.** Neither does. A follower's account is opened by the handshake that proves its key.

**Cost.** None.
