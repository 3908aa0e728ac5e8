# A leaver that had never rotated kept its voting key for ever

- **Bug:** 1103
- **State:** fixed
- **Found by:** a reading of the attestations against their design
- **Tests:** `TestALeaversOnlyKeyIsErasedAWindowLater`, `TestALeaverAndItsSignerEraseItsOnlyKeyWhileItFollows`

**How it showed.** A window after the first validators had been replaced, all their keys were still on their disks. A quorum of those can forge proofs on Ethereum for their heights, for good. A leaver's signer erased no key at all.

**Cause.** Until its first rotation a validator's voting key is its network key too, which was spared. A signer learned how far the chain is only from requests to vote.

**Fix.** The key is erased like any other. The process goes on with its copy in memory, and warns from the boundary on. A leaver's node shows its signer a commit every 10 s.

**Cost.** Such a leaver cannot start again after the window, until it has joined with a new key and a ticket. One that has rotated needs nothing.

**Rejected.** A ticket that the old key signs for a new one lets a thief mint any number of followers. A successor that the charter names gives a thief a second key to be revoked, and misses leavers that are down.
