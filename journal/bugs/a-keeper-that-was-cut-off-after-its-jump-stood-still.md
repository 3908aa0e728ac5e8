# A keeper that is cut off just after its jump stands still

- **Bug:** 125
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperThatIsCutOffJustAfterItsJumpCatchesUp`, `TestAKeeperLosesNothingInAFastForwardAndFillsInWhatItSkipped`, `TestAValidatorThatKeepsMoreVotesAgainAtOnce`

**How it showed.** A node with a new disk was away for 14 s just after its jump, on a chain that keeps 40 s. It stayed at block 55 of 617, to protect 15 blocks.

**Cause.** A store held one range of blocks, so a jump gave up all that it had. By then every peer had pruned those blocks, and this node might be the last to hold them.

**Fix.** A jump now leaves them where they are, so the node jumps at once.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md).
