# A signer voted against its lock if its node asked

- **Bug:** 923
- **State:** fixed
- **Found by:** reading the signer against its design
- **Tests:** `TestASignerLeavesItsLockOnlyForALaterPolka`, `TestNoRequestsMakeASignerVoteAgainstItsLock`, `TestOnlyItsOwnOperatorReleasesASignersLock`

**How it showed.** After a precommit for one block the signer signed a prevote and a precommit for another in the next round. So whoever had broken into the nodes of a third of the power could fork the chain, without any signer's key and without a double signature.

**Fix.** The signer [enforces the lock](../remote-signer.md#the-lock).

**Cost.** One check of a polka when a validator leaves its lock. A recovery that gives a lock up must be ordered at the signer too.
