# Nodes went on preferring the validators that had left

- **Bug:** 926
- **State:** fixed
- **Found by:** a profile of 90 nodes while all 40 validators were replaced
- **Tests:** `TestNewValidatorsTakeThePlaceOfContactsThatHaveLeft`, `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts`

**How it showed.** At the boundary every new validator dialed every old one, and handshakes took a fifth of all CPU. Followers kept the old validators as their only standbys, so each post went a hop further, and they were cut off once those had been shut down.
A new validator also knew no region of the other newcomers.

**Cause.** Contacts were those of the configuration, and only validators added the members.

**Fix.** A signed address has the region. Followers take the members in the place of contacts that have left, and keep the standbys to which they have sessions. A validator dials two of the leavers at most.

**Cost.** An address is up to 33 bytes longer.
