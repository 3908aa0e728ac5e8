# An emptied newcomer banned an honest validator

- **Bug:** 1066
- **State:** fixed
- **Found by:** the simulator, on seed 2147483772
- **Tests:** `TestSeedsThatChangeTheCharter`, `TestSeedsThatOnceFailed`

**How it showed.** A validator that a charter had just added lost its disk, and so started as a follower of the genesis. It banned a validator for asking it about votes.

**Cause.** That validator was short of CPU, and had yet to hear of the new session. So a message for the last run went out on the new one, ahead of the word on its charter. Such messages were excused only by a node that knew of a coming charter.

**Fix.** Until its first commit, a follower ignores a validator's message that only validators can use. Afterwards it bans the sender, as before.
