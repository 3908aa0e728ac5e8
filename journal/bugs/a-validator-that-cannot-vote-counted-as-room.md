# A validator that cannot vote counted as room, and a full disk halted the chain

- **Bug:** 6052
- **State:** fixed
- **Found by:** a model that tested full disks
- **Tests:** `TestAValidatorThatCannotVoteIsNoRoomForPosts`

**How it showed.** One validator of four ran without its signer, and another's disk was nearly full. No post was refused. That disk filled, and the chain halted.

**Cause.** The guard counted every validator with an open session towards the quorum that has room.

**Fix.** It counts only those that one of the last three headers has heard, and that do not [abstain](a-charter-counted-on-a-validator-that-cannot-vote.md).

**Cost.** While a disk is nearly full, posts resume a block or two after a validator's return, and not with its session. One that is too slow for every block counts as absent too, so posts may be refused although the chain could have gone on at its pace.
