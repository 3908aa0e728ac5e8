# Rebooted validators awaited a key that had been rotated away

- **Bug:** 8850
- **State:** fixed
- **Found by:** a model that crossed the wait for followers with charters
- **Tests:** `TestRebootedValidatorsAwaitNoKeyThatANewcomerHasRotatedAway`

**How it showed.** A follower became a validator and rotated its keys, as the manual advises for one with a signer. Then all machines rebooted. Every node was up, and yet the chain waited for "1 of the followers f000", which was that validator. Only `barge resume` would have ended it. No release had this.

**Cause.** Validators remember a follower by its network key, for a day of uptime. The wait left out the keys of the charter's members, but a first rotation replaces that key, and nobody is heard under the old one.

**Fix.** The wait goes by the last key of each remembered one's line. A member's is left out as before, and one that has left since is awaited under its new key.

**Cost.** A walk through the charters for each remembered former member, only during a wait.
